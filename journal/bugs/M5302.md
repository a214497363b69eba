# M5302: COPY loads nothing from a CSV file whose lines end in a carriage return, and succeeds.

Kind: lost data
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Lost data. Plain use. "`COPY ... FROM STDIN` write[s] SQL tables. An upload takes effect whole" (docs/clients.md).

psql's `\copy depots FROM 'depots.csv' (FORMAT csv, HEADER)` of a file with three rows says `COPY 0` and exits with 0. Postgres loads all three. Old Mac programs write such files. It repeated 3 times in 3.

## The cause

`nextText` in `internal/serve/pgwire/copy_in.go` ends a row only at a line feed, so the whole file is the header.

## The fix

A lone carriage return ends a line if the first line ends so, as in Postgres. Data that mix it with line feeds are refused. So are data that go on after the line `\.`, which were dropped in silence too.

## What it cost

A lone carriage return in a value must be quoted or escaped, as for Postgres.

## The test

`check/bugs/M5302_copy_of_a_file_with_cr_line_ends_loads_nothing.py`. Also `TestTransactions/copy` in `internal/serve/pgwire`.
