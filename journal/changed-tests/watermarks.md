# A partition's third batch may change a verdict

`TestLoadsIntoTodayCostAJobThatWaitsForYesterdayNothing` loaded one batch into an hour, and then wanted ten more to wake no job. The second and third batches now do, since they show that the hour comes piece by piece.
The test loads three batches first. The ten that follow must still cost nothing, and the counts that it wants are the same.

`check/bugs/plain.py` knows three more reasons for which a job waits. No reproduction's expectation changed.

## Check

Another model, which wrote none of this, read the diffs. It is as strict for the batches after the third: it still counts looks, and wants the same numbers. It no longer shows that the second and third batches wake no job, since they now must.

# A negated bound is a bound

`TestAPatternOfIcebergsTimeNamesEveryDayThatTheRestOfTheFilterPasses` had `NOT (seen >= '2027-01-05')` among the conditions that braid cannot decide, and so wanted it to wait for 5 and 6 January, which it excludes. Braid now reads it exactly, which the property test of watermarks checks.
The same condition written with `IS FALSE` takes its place, with the same expectations.

## Check

Another model read the diff. It is as strict: the list keeps a negation that braid cannot decide, with the same expectations, and the property test now demands the exact bound of `NOT`.
The tests of watermarks themselves also changed with [M3423](../bugs/M3423.md). They now let a job without a bound wait until midnight, and demand in return that no cutoff is earlier.
