# G16: Postgres clients get a UNION's storage, and nanoseconds rounded into the next day

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

`pgwire/value/types.go` says that nanoseconds "are dropped", but they are rounded: `2026-12-31 23:59:59.9999996` arrived as `2027-01-01 00:00:00`, and such a time as `24:00:00`, which psycopg refuses.
A UNION from a job arrived as `{'element1': 0, 'n': 1, 's': NULL}`, where `braid sql` and a query without a table give `1`. Both are rare.
The cause is `pgwire/value/types.go:149` with `kernel/export.go:89`: a part is cast straight from its Parquet type to the client's. Cast it to the column's own type first, and truncate nanoseconds.
Reproduced 3 of 3 times with G16_postgres_clients_get_changed_values.py.

## The fix

A part is cast to its columns' own types, and only then to the client's. Nanoseconds are cut off in between, also for a query that stays on the node (`kernel.InMicroseconds`).

## What it cost

Times in nanoseconds go by way of text, which is slower.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, case "a result's values are those of its own types", which failed without the fix.

## Attempts to break it

An independent reader fetched 27 kinds of value on the node, from a job and by `COPY`: nanoseconds before 1970, in a zone and inside arrays, structs, maps, unions and variants; unions inside lists and structs; and the widest integers. All three ways agreed, and no value was rounded.
