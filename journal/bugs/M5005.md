# M5005: A site that is cut off cannot load a file with the first value in a column.

Kind: other promise
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Other promise. One ordinary fault: a site is cut off. "Only a table's first load there, a change of columns and `--replace` need the other sites" (docs/loading.md).

A table's Parquet files have a column `error VARCHAR`, which has been NULL so far. The site is cut off, and its next file has the same columns and types, with a text in `error`.
The load fails with exit code 5: "a new column or type ... need the other sites". If an earlier file had a value there, the same load is confirmed. A column of errors is likely to get its first value during an outage.
It repeated 3 times in 3.

## The cause

`LogTxn.plain` in internal/ledger/tabledb/commit.go takes a load for not plain if it ends one of the table's `Widenings`, here that an empty column may take any type.

## The fix

The site confirms such a load, and its record names the widenings that it ends. Its publication takes those out of the table's head. A change of type that relies on a widening takes the whole table, as one that depends on bounds does.
The cost is one stored field, and that giving another type to a column of NULLs now needs every site that loads the table.

## The test

`TestASiteConfirmsAColumnsFirstValueAndNoTypeChangesWithoutIt` in ledger, and
`check/bugs/M5005_dark_site_cannot_load_a_columns_first_value.py`.
