# W7: SQLAlchemy's `//` does not round down, and its division by a function's result rounds the divisor

Kind: wrong answer
Status: a limit

## How it showed, and its cause

The tester of the clients found it at `571efa79`. For `a // b` on integers SQLAlchemy sends `a / b`, which is 1 in Postgres and 1.5 in DuckDB. For a division by `nullif(...)` it adds a cast to `NUMERIC`, which has three places in DuckDB.
A second reader judged that neither breaks a promise, since the manual says that the dialect is DuckDB's.

## What has been done

No fix of the first half is possible: braid gets a plain `a / b`, cannot tell it from one that a user typed, and promises DuckDB's answer for that.
So its script in `check/bugs` is expected to fail.

The second half is mended. A cast to `numeric` that is one side of a division becomes a cast to `DOUBLE`, in which DuckDB divides anyway. The same mistake made `round(1.2346::double::numeric, 2)` give 1.24,
so a cast directly inside `round` keeps seven more places than it is rounded to. `TestAValueCrossesTheWireWholeOrTheStatementFails` shows both.
Any other cast of a column still has three places. More would change the values that clients are shown, and make products overflow.
