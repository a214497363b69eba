# W11: JDBC's `setDate` fails on a `TIMESTAMPTZ`, and a time BC loses its era

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise for the first half, in plain use; a wrong answer for the second, which is rare. Promises 39a and 29.

`setDate` sends `2026-12-02 +09`, and the job fails with a conversion error. So does `ts BETWEEN ? AND now()` on a plain `TIMESTAMP`. A bound in 4001 BC is read as AD 4001, and counts 0 rows for 24.

Cause: `Decoder.scalar` in pgwire/value/literal.go hands Postgres's text to DuckDB, which wants a time before an offset, and ignores ` BC`. Fix: parse dates and times there, and write DuckDB's spelling. Intervals fail in the same way: `-1 day +02:00:00`, which is the style that braid itself prints, and `P1M`. By reading, a binary time BC takes the same path.

## The fix

`duckTime` writes a parameter's era and a date with an offset as DuckDB spells them, and an interval loses its plus signs. A time with AM or PM is refused: DuckDB dropped that word too, and read 3 PM as 03:00.
An interval such as `P1M` still fails, with DuckDB's error.

## What it cost

Nothing.

## The test

`check/bugs/W11_jdbc_dates_and_times_are_misread.py`, which shows the bug without the fix. `TestAValueCrossesTheWireWholeOrTheStatementFails` has more forms.
