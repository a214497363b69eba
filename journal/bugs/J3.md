# J3: A filter on a timestamp does not wait for a skipped day, unless it is a bare range and each day had its own load

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md says that a date which a site has skipped "also holds a job whose filter names it by a timestamp or another date column". `seen::DATE = '…'` and `date_trunc('day', seen) = '…'` finish with 2 of 4 rows, exit code 0 and no mark.
So does a bare range, if the other site loaded those days in one command, as in a backfill. These are the commonest ways to name a day by its timestamp. By reading, a failed load of an older day is passed over by the same test.

`judgeGaps` takes a gap as named only if the filter rules out the table's oldest rows (driver/late.go:261). Each stand-in has the bounds of its whole load (line 295), and an expression is judged only on a single value (plan/split/pruning.go:80).
Turn the test round, as B4 needs too: wait for every gap that the filter does not provably exclude. Reproduced 2 of 2 times with J3_timestamp_does_not_name_a_skipped_day.py.

## The fix

A gap holds every job whose filter on the partition does not rule it out. The guess from other sites' bounds is deleted. See [Waiting by default](../waiting-by-default.md).

## What it cost

Availability: a job that filters only on a timestamp waits for every gap in the table, until it is sealed.

## The test

`TestAGapHoldsEveryJobThatMayReadIt`, seen to fail without the fix.

## Attempts to break it

See [Waiting by default](../waiting-by-default.md#attempts-to-break-it), for the rule that these fixes share, and the random worlds of [J1](J1.md).
