# W12: psql cuts text at a NUL

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use, with rare data. Promise 29.

`not\0paid` is printed as `not`, with exit code 0. Braid sends every byte, and both psycopgs get them all. But Postgres never sends a NUL in text, and psql relies on that.

Cause: `verbatim` in pgwire/value/encode.go. Fix: fail with 22021, and advise `replace` or a cast to `BLOB`. That would also stop the clients that now read it well, so a warning is a sound fix too, and the script accepts one.

## What has been done

No fix has been tried yet. `check/bugs/W12_psql_cuts_text_at_a_nul.py` still shows it with DuckDB 2.0.1, and is expected to fail.
