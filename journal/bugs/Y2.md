# Y2: A day in pandas' spelling is not awaited

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 4 and 6a. pandas and pyarrow name a datetime's folder `day=2027-01-04%2000%3A00%3A00.000000`. The column is then text, so `WHERE day = $day` must have the fraction.
If no site has that day yet, the job gives 0 rows at once, with no warning. So it does for escaped `…T00:00:00+00:00` and `+09:00`. With `+09:00`, a filter on a complete day instead waits for 24 hours that never come.
Cause: `term.date` in `internal/period/period.go` parses a fraction or an offset that its layout does not print again, so `Period.At` makes up a name that the filter rules out.
Fix: keep the fraction and the offset in the layout. `Retention.stillGoneOf` uses `At` too. Unescaping before the type is inferred would also mend Y9.

## The fix

`Period.At` keeps the fraction and the offset of the name that it copies. A filter needs no time of day at which the table has never had a period, once there are three days to go by.

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/Y2_day_in_pandas_spelling_is_not_awaited.py`, which showed the bug before the fix. See also `TestJustAWithheldDeliveryHoldsAJobUntilItIsSealed` in `internal/decide/await` and `TestASiteThatNamesItsDaysInAnotherZoneOrColumnIsAwaited`.
