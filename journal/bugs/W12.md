# W12: psql cuts text at a NUL

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use, with rare data. Promise 29.

`not\0paid` is printed as `not`, with exit code 0. Braid sends every byte, and both psycopgs get them all. But Postgres never sends a NUL in text, and psql relies on that.

Cause: `verbatim` in pgwire/value/encode.go. Fix: fail with 22021, and advise `replace` or a cast to `BLOB`. That would also stop the clients that now read it well, so a warning is a sound fix too, and the script accepts one.

## The fix

A value in the text format that has a NUL fails the statement with 22021. Binary results and `COPY` carry lengths that clients heed, so they keep every byte.

## What it cost

psycopg and JDBC, which read such text well, get the error too. The node cannot tell them from psql.

## The test

`check/bugs/W12_psql_cuts_text_at_a_nul.py`, which shows the bug without the fix. `TestAValueCrossesTheWireWholeOrTheStatementFails` has more forms.
