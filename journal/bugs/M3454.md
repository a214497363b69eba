# M3454: An empty Delta partition value is not NULL

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Delta's protocol makes an empty partition value NULL in every type, and Spark reads it so. Braid read an empty string in a string column, as delta-rs does, so `IS NULL` missed those rows.

## The fix

It is NULL in every type. The two readers disagree, so the protocol decides. To refuse such a table would stop every job on it for one blank value.

## The test

`TestAnEmptyDeltaPartitionValueIsNull` in `internal/source/lake`, and the table `delta` of `TestIcebergAndDeltaTables` in `internal/run/attach`.
