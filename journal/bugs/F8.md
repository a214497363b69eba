# F8: A partition's value loses its leading zero

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/files.md says that `01067` goes into a number only with `--type`. The first load has the folder `zip=20095`, so the column is `BIGINT`. Another site loads `zip=01067`, whose file even has that text in its own `zip` column. It exits with 0, and the table has 1067. Outside a partition's folder the same file is refused. It depends only on which site loads first, and postcodes, shops and depots are usual partitions. Also seen: a folder's nanoseconds are cut off, and `c=a\b` gives `a`.

A partition's value is always checked as if its type were declared (kernel/partition.go:99), and `differsFromFolder` forgives the zeros. Allow padding only in the fields of a date or time, and otherwise ask for `--type`.

Reproduced 3 of 3 times with F8_partition_loses_zeros.py.

## The fix

A folder's value, and a file's own copy of it, are checked like any other value. Padding is forgiven only in an integer column that is named for a field of a date or a time. A backslash is escaped before DuckDB parses the folder's name.

## What it cost

A padded folder such as `shop=007` needs `--type` if the table has that column as a number.

## The test

`TestAFoldersValueIsKeptOrRefused` in `internal/run/load`, which failed without the fix.

## Attempts to break it

Folders such as `hour=7.5`, `hour=0x1F`, `tel=+4913`, `code=-05`, `id=1.5` and a time in nanoseconds were refused. `code=1e3` went into a `BIGINT` column as 1000, which was [M141](M141.md).
`hour_utc=07` is refused until `--type` is given, if the column is a number by then; the error names the flag.
