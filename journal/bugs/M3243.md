# M3243: Over Postgres, `CAST(a AS FLOAT) / CAST(b AS FLOAT)` is not 1 for equal values, so filters keep other rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

Five rows have `used = most`, such as 0.1, 19.99 and 20000003. `WHERE CAST(used AS FLOAT) / CAST(most AS FLOAT) > 1` counts three of them, and `<> 1` all five.
`CAST(used AS FLOAT) > CAST(j->>'most' AS FLOAT)` counts three too. a81cffc7 counts none, and so does the spelling `::float`. It showed in every run.
SQLAlchemy writes these for `cast(a, Float) / cast(b, Float)` and `cast(a, Float) > j["most"].as_float()`, and dbt models go the same way.

## The promise

A job's values equal those of a single-site run. With 32 bits on both sides, as in DuckDB, the count is 0. With 64 on both, as in Postgres, it is 0 too.
CHANGELOG.md says that a divisor has 64 bits, but not that a right filter turns wrong.

## The cause

`wantsDouble` (pgwire/numeric_use.go), the fix of [M2825](M2825.md), widens one cast and leaves the others. A value that was cut to 32 bits then meets the same value uncut.

## The fix

If one of a statement's casts to `FLOAT` wants 64 bits, all of them get those, in both spellings (`floatsToWiden`). The statement then means what it does in Postgres. That also mends the case with `FLOAT` of [M3241](M3241.md).

The tester proposed to leave the casts of constants at 32 bits. Then a JSON field of 0.1 would not equal `0.1::FLOAT`. Widening none of the casts of a mixed statement would have brought back M2825.

## What it cost

In such a statement, other casts to `FLOAT` now give a `DOUBLE`. So `x = 0.1::FLOAT` is false there for a column of 32 bits, as in Postgres, and needs `REAL`.

## The test

`TestAStatementsCastsToFloatHaveOneWidth` in `internal/serve/pgwire`, and `check/bugs/M3243_two_casts_to_float_have_different_widths.py`. Both fail without the fix.
