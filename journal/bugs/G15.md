# G15: A parameter loses its no-break spaces if a comment has an apostrophe

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Parameters are written into the SQL as literals. DuckDB turns Unicode spaces into plain ones before it parses, except in what it takes for quotes, and it does not know block comments at that step.
So in `SELECT count(*) /* the customer's rows */ FROM customers WHERE name = $1`, a value with a no-break space is changed, and the count was 0 for 1. Plain DuckDB, given the same parameter, counts 1.
It holds for Postgres clients and for `--param`. It is rare, but such spaces are common in names that were pasted from the web.
The cause is `sqltext/sqltext.go:144` with `Bind` and `BindText`. Replace block comments by a space when parameters are bound, or write those characters as escapes.
Reproduced 3 of 3 times with G15_parameter_loses_its_no_break_space.py.

## The fix

SQL that has one of those spaces loses its block comments once its parameters are in it, and `\'` in an escaped string, which misled DuckDB in the same way, becomes `''` (`sqltext.KeepSpaces`).

## What it cost

Nothing.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, case "a value keeps its spaces", which failed without the fix.

## Attempts to break it

An independent reader sent six kinds of space after 17 things that might mislead DuckDB: nested and line comments, quoted names, dollar quotes, names with dollars, and escaped strings. A no-break space also went through jobs, a view, a macro, a cursor, `COPY` and `--param`.
No value changed. An escaped string that goes on in the next line, with `\'` in its second part, gave a syntax error.
