# M2750: `UNPIVOT ... ON text::TIMESTAMP` fails, and so does a difference of two times beside a time less an interval whose columns have the same names.

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

These queries now fail:

- `UNPIVOT e ON opened::TIMESTAMP, closed`, where `opened` is text, and the same with `COLUMNS(...)`.
- A query with `since + span` twice, once of an instant and an interval and once of a date and an integer. So does `a.v - b.v` of two instants beside `c.v - d.v` of an instant and an interval.
- In a zone, `date_diff('day', t, ended)` beside another `date_diff` of instants, where `ended` is a column without a type. The fix for M2745 covers only a literal NULL.
- In the same setting, `date_diff(unit, time, time)` of two TIME values, with the unit in a column.

It showed on every run. It is a regression: 66e960da does the right thing.

## The promise

Braid runs DuckDB's SQL, and a rewrite keeps a query's meaning.

## The cause

`keepLastWords` repeats the column, which UNPIVOT does not allow. `intervalPlaces` knows a call by its spelling without tables' names, and so rewrites others that are spelled alike. `countLocalDays` passes every argument to `date_trunc`.

## The fix

In an UNPIVOT's ON, the check for PM names its column once. That form binds only for a text, so it is undone if the query no longer binds.
Sums that are spelled alike are told apart by their order in the query. One that the bound plan lacks, such as the twin of a key of GROUP BY, still goes by its spelling.
If `date_trunc` cannot bind the times of a `date_diff`, their local dates are taken from their texts. All calls change together, since undoing one would part it from its twin in GROUP BY.

## What it cost

One more bound plan for a `date_diff` of instants in a zone, and one for each such cast in an UNPIVOT. A cast of a `COLUMNS(...)` in an UNPIVOT's ON is not checked for PM if only some of those columns are texts. That is part of [M2616](M2616.md).

## The test

`check/bugs/M2750_rewrites_break_unpivot_and_alike_sums.py`, and `TestRewritesKeepAQuerysMeaning`.
