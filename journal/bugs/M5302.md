# M5302: COPY loads nothing from a CSV file whose lines end in a carriage return, and succeeds.

Kind: lost data
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Lost data. Plain use. "`COPY ... FROM STDIN` write[s] SQL tables. An upload takes effect whole" (docs/clients.md).

psql's `\copy depots FROM 'depots.csv' (FORMAT csv, HEADER)` of a file with three rows says `COPY 0` and exits with 0. Postgres loads all three. Old Mac programs write such files. It repeated 3 times in 3.

## The cause

`nextText` in `internal/serve/pgwire/copy_in.go` ends a row only at a line feed, so the whole file is the header.

## The fix

None yet. The finder proposed this. Take the kind of line end from the first line, as Postgres does, or refuse a carriage return that is not in quotes or before a line feed.

## The test

`check/bugs/M5302_copy_of_a_file_with_cr_line_ends_loads_nothing.py`.
