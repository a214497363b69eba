# M2751: If an attached folder's first Parquet file has no rows, a query such as `year(sold)` goes on failing after files with rows have come.

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

A folder is attached while its only Parquet file has a DATE column and no rows. A file with rows then comes. `SELECT max(year(sold))` is refused with "Could not choose a best candidate function", and again when it is repeated. It showed on every run. It is a regression: 66e960da does the right thing.

## The promise

A job on an attached table reads the files that are there when it starts.

## The cause

As in M2743, a file without rows gives no types. The query is refused when it is submitted, so no job starts that would list the folder and find the type.

## The fix

See [M2743](M2743.md). A column to which such a file still gives no type gets it once any job on the table has run.

## The test

`check/bugs/M2751_attached_folder_that_began_empty_never_binds.py`.
