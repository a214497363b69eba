# M2526: An `INT96` time without a zone becomes an instant if its struct also has a zoned time, or if fastparquet wrote it

Kind: wrong answer
Status: fixed

## Who found it

The tester of the connectors, at 66e960da.

## How it showed

pyarrow writes a struct of a UTC time and a local clock time, 2027-01-04 23:00, with `flavor='spark'`, and reads both back. Braid makes both `TIMESTAMPTZ`, so a job in `Asia/Tokyo` puts the local time on 5 January, with exit code 0.
A top-level column without a zone from fastparquet, with `times='int96'`, gets that type too.
It shows every time, with `check/bugs/M2526_int96_without_a_zone_becomes_an_instant.py`.

## The promise

Promise 40d. docs/files.md says that an `INT96` is a `TIMESTAMP` if Arrow's note in the file says that it has no zone.

## The cause

`withInstants` in `internal/kernel/int96.go` decides once for a whole column, by whether any of its parts has a zone. It does not read pandas' note, which is the only one that fastparquet writes.

## The fix

`withInstants` pairs each timestamp with Arrow's. fastparquet writes no Arrow note, so its `INT96` is still an instant, as docs/files.md says.

## What it cost

A table that has such a field as `TIMESTAMPTZ` needs `--type` for later files.

## The test

`check/bugs/M2526_int96_without_a_zone_becomes_an_instant.py`.
