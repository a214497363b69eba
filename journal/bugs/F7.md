# F7: A Parquet column becomes NULL if its name differs in the case of a non-ASCII letter, or is empty

Kind: wrong answer
Status: open

## How it showed, and its cause

As reported at 99beb76.

docs/files.md says that columns are matched "in any order and case", and promise 40a that no value changes. The table has `Übergewicht` and `Цена`, and another site's Parquet file has `übergewicht` and `цена`. The load, or the attachment, exits with 0 and says nothing, and every value of those columns is NULL. A column with an empty name is announced as `C0` or the like, and is NULL too. Sites in several countries, each with its own exporter, make the first case likely.

Go folds all of Unicode, so braid takes the names for one. DuckDB folds only ASCII, finds no such column, and fills in `default_value: NULL` (kernel/sql.go:49). Read each file by its own spelling, or by position, and refuse a file of which some column finds no place.

Reproduced 3 of 3 times with F7_parquet_column_becomes_null.py.
