# M660: Retention deletes a month by its first day if its year stands above it

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. With `retain --days 20`, all of `year=2026/month=2026-12-01` went when January's first rows came. So did `first_day_of_month=2026-12-01`.
The names of all the date's columns were read together, and a second column, or the word "day", switched the longer reading off.

## The fix

Each column is read by itself, and the latest end counts (`LatestEnd` in `period/columns.go`). `mon`, `ym`, `mth`, `yr` and `fy` name their periods too.

## What it cost

A partition with a column such as `month=2026-12-01` is always kept to that month's end, whatever its other columns say.

## The test

Seven more cases of `TestAMonthThatIsNamedByItsFirstDayExpiresByItsLast` in `internal/ledger`. It failed without the fix. The tester's script then passed.

## Attempts to break it

A tester who did not write the fix ran retention on twelve layouts of partitions. Days under `year=`, `month=` or `fy=`, or beside `weekday=`, still expired, and `year=2026/month=2026-12-01` stayed.
A day under `year_start=2026-01-01` was kept too, by the rule that the cost describes. Nothing was found.
