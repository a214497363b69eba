# M5329: COPY stores other dates and times than Postgres does.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use. `COPY ... FROM STDIN` writes SQL tables (docs/clients.md), and `setText` says that it reads a value "as Postgres would". The manual does say that the SQL is DuckDB's, but these are data and not SQL.

The date `01/02/27` is stored as 0001-02-27, and is 2027-01-02 in Postgres. `2027-07-05 10:00:00 BST` is 04:00 UTC, and 09:00 in Postgres. `CET`, `CST`, `PST`, `IST` and `UTC+2` differ too.
`{0.0000000001}` in a `numeric[]` becomes 0, though a plain `numeric` is refused for that. None gives an error or a warning. It repeated 3 times in 3.

## The cause

`setText` and `set` in `internal/serve/pgwire/upload.go` leave these to DuckDB's cast.

## The fix

`COPY` refuses a date whose year has under four digits, and a zone's abbreviation. The places of a numeric list are checked as a numeric's are.

## What it cost

Such data must be spelled as in ISO 8601.

## The test

`check/bugs/M5329_copy_stores_other_dates_and_times_than_postgres.py`. Also `TestTransactions/copy` in `internal/serve/pgwire`.
