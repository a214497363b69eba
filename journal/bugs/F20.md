# F20: pandas and pyarrow cannot read a downloaded folder that has far-apart 32-bit integers

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

`get --help` says that "a folder gets Parquet files", and that is the default form. If an `INTEGER`, `UINTEGER` or `DATE` column has values over 2³¹ apart, pyarrow fails on the part with "Unexpected end of stream". Three rows are enough. IPv4 addresses, CRC32s, a sentinel of -2147483648 and infinite dates all do it. `get` exits with 0. DuckDB and Polars read the same parts rightly, and pyarrow reads a single `.parquet` download. Readers other than these three were not tried.

Parts are written with `PARQUET_VERSION v2` (kernel/publish.go:15), under which DuckDB gives these columns the encoding `DELTA_BINARY_PACKED` in a form that Arrow rejects. Write users' parts as version 1, as `export` does, or at least those with such a column.

Reproduced 3 of 3 times with F20_output_unreadable_by_arrow.py.

## The fix

Parts are written as Parquet version 1, for all types.

## What it cost

A part with sorted integers or with floats may be larger on disk and in a download. That was not measured.

## The test

`TestPartsHaveOnlyTheEncodingsThatEveryReaderTakes` in `kernel`, which failed without the fix.

## Attempts to break it

An independent reader downloaded 3,000 rows each of 23 types from a real node, as a folder and as one file. They had the ends of every width of integer, infinite dates, lists, maps, unions and variants. pyarrow read them all.
