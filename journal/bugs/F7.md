# F7: A Parquet column becomes NULL if its name differs in the case of a non-ASCII letter, or is empty

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/files.md says that columns are matched "in any order and case", and promise 40a that no value changes. The table has `Übergewicht` and `Цена`, and another site's Parquet file has `übergewicht` and `цена`. The load, or the attachment, exits with 0 and says nothing, and every value of those columns is NULL. A column with an empty name is announced as `C0` or the like, and is NULL too. Sites in several countries, each with its own exporter, make the first case likely.

Go folds all of Unicode, so braid takes the names for one. DuckDB folds only ASCII, finds no such column, and fills in `default_value: NULL` (kernel/sql.go:49). Read each file by its own spelling, or by position, and refuse a file of which some column finds no place.

Reproduced 3 of 3 times with F7_parquet_column_becomes_null.py.

## The fix

The converter compares the names that a file has stored, those that DuckDB gives its columns, and the table's. If DuckDB would miss one, the file is read by its own
names and cast column by column (`kernel/spelling.go`). An attached file of that kind is converted, and not read in place. Two columns of one file that would have one place are refused.
A commit also checks that its splits spell each column and field as the table does, since another load may have brought the column meanwhile (`ledger.CheckSpelling`).

## What it cost

Such an attached file takes disk at its site. A first listing that meets a new column in two such spellings, in different lots of files, is refused.

## The test

`TestAParquetColumnIsFoundHoweverItIsSpelled` in `internal/run/load` and `TestALoadBeginsAgainIfAnotherHasSpelledItsColumnOtherwise` in `internal/ledger`. Both failed without the fix.

## Attempts to break it

Names that differ in the case of letters outside ASCII were loaded as CSV, as JSON, as folders, and as fields of a `STRUCT` in Parquet, also inside a list. So was a field without a name. Each was loaded exactly or refused.
