# M430: A NUL in a partition's value fails jobs with a parser error

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the clients and connectors found it. A Delta table with such a value could be attached, but each job that read that partition failed with `unterminated string literal`. A folder `p=a%00b` was refused with the same words. The value went into SQL as a literal, which cannot hold a NUL.

## The fix

`sqltext.Quote` writes it as `chr(0)`.

## What it cost

Nothing.

## The test

`TestIcebergAndDeltaTables` in `internal/run/attach` and `TestAFoldersValueIsKeptOrRefused` in `internal/run/load` have a case each, which failed without the fix. On real processes, a Delta table and a folder, attached and loaded, then gave the right rows under four filters.

## Attempts to break it

An independent tester loaded and attached folders with four values that had NULs, some beside quotes and brackets. The bytes came back as written, and three filters gave the right rows. Delta and Iceberg tables were not tried.
