# F13: On an Iceberg table, `ts::DATE = day` does not wait for late sites

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/table-formats.md says that a filter on the source column "names the periods that it overlaps", and docs/sql.md gives `ts::DATE = current_date - 1` as such a filter. On a table partitioned by `day(ts)`, that filter and `date_trunc('day', ts)` do not wait. If one site lacks the day, the job finishes with the other's rows. If no site has it yet, the answer is 0. There is a warning, but exit code 0 and no mark. Only a range on the bare column waits. These are the commonest ways to write a day.

A period becomes a range of `ts` (plan/partitions.go:96), and an expression is judged only on a single value. So the filter seems to pass every period, and to have no lower bound. Judge expressions that keep order at both ends of the range.

Reproduced 3 of 3 times with F13_iceberg_day_is_not_awaited.py.

## The fix

A condition on an Iceberg period is tried at the period's start, middle and end, if it keeps order or depends only on the date (`reach/ranges.go`). See [Waiting by default](../waiting-by-default.md).

## What it cost

Nothing.

## The test

`TestAFilterNamesIcebergsDaysByAnyFunctionOfTheDate`, seen to fail without the fix.

## Attempts to break it

See [Waiting by default](../waiting-by-default.md#attempts-to-break-it), for the rule that these fixes share, and the random worlds of [J1](J1.md).

Another independent reader tried 15 more spellings of a day, with one site late, both late and none, and hours and months as periods, on `await` and the planner in one process. Five did not wait when both were late: [M137](M137.md).
