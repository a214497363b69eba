# M318: A costly condition on an Iceberg table's time can run the planner out of time

Kind: broken promise
Status: fixed

## How it showed, and its cause

An independent reader found it by attacking the fix of [M265](M265.md), which caused it, in one process. On 1,000 days, `EXISTS (FROM range(2000) r(i) WHERE ts::VARCHAR LIKE '%' || i::VARCHAR || '%')` was refused, with the reason,
after the planner's 30 s of CPU time. The scan runs a correlated subquery 96 times for each day, and nothing bounds its rows. An OR of 30 patterns took 6 s, so one of some 150 would probably be refused too.

## The fix

The scan's work is estimated beforehand, from the condition's calls and the rows of its subqueries and joined lists, and is bounded (`Naming` in `reach/opaque.go`). It goes first to the days that decide the wait: those that are due,
the newest that are loaded, and far-off ones (`await/ranked.go`). A due day that it does not reach counts as named, so the job waits for more and never for less. The bound is a count and not a time, so a busy machine changes no verdict.

The estimate knows nothing of what one call costs. A filter that takes very long for a single row is still refused, with the reason, as on any other table.

## What it cost

A filter so costly that not even the due days can be scanned waits for all of them, today and tomorrow too, and says so. A range of `ts` beside it, or a seal, ends that.

## The test

`TestACostlyConditionOnIcebergsTimeIsScannedOnlyWhereItMatters` and `TestADayThatIsTooCostlyToScanIsAwaited` in `internal/decide/await`, both seen to fail without the fix. The first query now takes under a second, and an OR of 150 patterns 6 s.

## Attempts to break it

On a real node with 298 days and busy cores, an independent tester ran two correlated subqueries of 2,000 rows, which took 2 s each, and an OR of 150 patterns, which took 9 s. None was refused.
Such a subquery that named one minute of the missing day waited for it.

## Since then

That code and its tests were replaced by a rule: see [two dates](../two-dates.md), and [the tests that took over](../changed-tests/two-dates.md).
