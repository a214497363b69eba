# M360: A Parquet page with a wrong CRC is loaded, or attached as a plain file, with changed values

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients and connectors found it. One flipped bit changed a value for good. DuckDB ignores the CRCs, and braid checked them only in the data and delete files of Iceberg and Delta tables.

## The fix

They are checked for every Parquet file that is loaded or attached, and for Delta's checkpoints.

## What it cost

A file that has CRCs is read once more, without being decoded. That was not timed.

## The test

`TestAParquetPageThatDoesNotMatchItsCRCIsRefused` in `internal/run/load`, which failed without the fix. The tester's script then passed. No test damages a checkpoint's page.

## Attempts to break it

An independent tester loaded and attached eight kinds of sound file with CRCs from pyarrow, which were all read rightly. A flipped bit was refused in each of the four uncompressed kinds, and so was a changed byte in a Delta checkpoint. In a file that was edited by hand so that a column's first page had no CRC, a flipped bit in a later page was taken (M511).
