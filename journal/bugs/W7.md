# W7: SQLAlchemy's `//` does not round down, and its division by a function's result rounds the divisor

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of the clients found it at `571efa79`. For `a // b` on integers SQLAlchemy sends `a / b`, which is 1 in Postgres and 1.5 in DuckDB. For a division by `nullif(...)` it adds a cast to `NUMERIC`, which has three places in DuckDB.
A second reader judged that neither breaks a promise, since the manual says that the dialect is DuckDB's.

## What has been done

No fix of the first half is possible: braid gets a plain `a / b`, cannot tell it from one that a user typed, and promises DuckDB's answer for that.
The second half could be mended, by a wider cast or a refusal, and that has not been tried. Its script in `check/bugs` is expected to fail.
