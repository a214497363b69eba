# M5206: A bound that comes from a `WITH` of parameters hides the query's other reading of the table, which then waits for no site.

Kind: wrong answer
Status: fixed

## Who found it

The tester of plans and waits, at a97ca6ca.

## How it showed

Wrong answer. Plain use. docs/waiting.md: a job without a bound "waits until every site has passed the last midnight. It reads the rows before the lowest watermark, and warns of that".

The query counts the rows before 06:00 yesterday, beside `(SELECT count(*) FROM clicks)`. Site b has delivered yesterday only up to 12:00. With the bound as a literal, the job waits for b and gives 12 of 48. With `WITH p AS (SELECT TIMESTAMP '...' AS until)`, or with the bound in a scalar subquery, it runs at once and gives 12 of 36, with no warning. A window over all rows below such a filter, a `UNION ALL` and an `EXCEPT ALL` behave the same. It needs a reading with no condition of its own, and a bound that lies within the day of the lowest watermark, as an hourly job's does. It repeated 3 times in 3.

## The cause

`PartitionQuestion.answer` in internal/plan/partitions.go. For a filter that `TakesValuesFromElsewhere`, it drops every scan whose partitions include the filter's, and not only the scan that the filter belongs to. `askAboutWatermarks` has only that answer, so it never sees the open reading.

## The fix

`reach.Trace` reports whether the query reads the table anywhere without a condition. If so, a scan that passes everything is never taken for that of a traced filter.

## What it cost, and what is left

Nothing.

## The test

`check/bugs/M5206_bound_from_a_with_entry_hides_an_unbounded_reading.py`, and `TestInAnyZoneAWithheldRowHoldsItsJobAndNothingElseDoes`.
