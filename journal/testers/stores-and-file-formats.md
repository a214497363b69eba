# The connectors: S3, Iceberg, Delta and file formats

The tester of the connectors tried 66e960da, on a real cluster of one node. S3 was moto on loopback, and the REST catalog was a small server over pyiceberg's SQL catalog.
The main writers were Spark 4.0.1 with Delta 4.0.0 and Iceberg 1.10.0, deltalake 1.8.0, pyiceberg 0.12.0, pyarrow 27, Polars 2.2, fastparquet, fastavro and parquet-mr 1.8.3.

## Finds, worst first

| Id | Kind | What goes wrong |
|---|---|---|
| M2530 | Wrong answer | Filters and joins on text lose rows of an old attached Parquet file that has an accent. |
| M2528 | Wrong answer | So do filters on its decimals. |
| M2520 | Wrong answer | A Delta or Iceberg file that comes again under its old name keeps the old statistics. |
| M2527 | Wrong answer | Spark's timestamp partitions without an offset are shifted. The manual mentions this. |
| M2526 | Wrong answer | An `INT96` without a zone becomes an instant beside one that has a zone. |
| M2523 | Wrong answer | Polars' `Int128` loads as bytes, and turns off the refusal of durations. |
| M2522 | Wrong answer | UTF-8 lines after a Windows-1252 line are garbled. |
| M2525 | Wrong answer | `--date-format` with `%f` or `%z` is ignored for usual spellings. |
| M2524 | Wrong answer | sqlcmd's dashes become a row. This is doubtful, since other CSV readers do the same. |
| M2529 | Hang | A column named `ts_day` makes a job wait for rows that are there. |
| M2521 | Other promise | `get` to Iceberg fails on a partition field named `ship-to`. |

## What held

- **Spark's Delta tables:** deletion vectors, the change feed, merges, restores, Z-order, V2 checkpoints, type widening, and column mapping by name and ID.
- **Spark's Iceberg tables:** versions 2 and 3 with merge on read, changed specs, `add_files`, and ten kinds of partition, of which the binary one was refused as documented.
- **168 queries** on eight states of such tables and plain files, in `Asia/Tokyo`, with swapped struct fields, limits over deleted rows, and joins.
- **Statistics:** up to 28 columns of edge values from nine ways of writing, each with filters. The same held for deltalake 0.15.3 and 0.19.2, and Polars 0.20.10 and 1.5.0, except that the oldest two gave other types, apparently by their own conversions.
- **Other projects' samples:** 86 files of parquet-testing and delta-rs's test tables. Their filters led to M2528. Whole reads agreed with the libraries or were refused, apart from the differences below.
- **Random Parquet files** (seeds 0 to 39, 560 queries), with varied encodings, page indexes and Bloom filters.
- **Random CSV and JSON** (seeds 0 to 149): 112 were read exactly. The other 38 were refused for a U+FEFF that begins a line inside quotes.
- **Changes of type:** about 180 pairs of types in attached files and overwritten Delta tables, and about 80 in a table that is both loaded and attached.
- **Random changes to attached folders and prefixes** (seeds 0 to 25): 230 answers were right. Ten jobs failed even after another `attach`; their errors were not read.
- **Cuts** at each byte around and after the joint of two streams, in six compressions and Avro. Only cuts between frames or blocks were accepted.
- **`get` to Iceberg,** read back by Spark: 16 of 18 partition specs (the others are M2521), and five tables with a history, also after their snapshots expired.
- **`get` to S3** of 20 MB, with a fifth of the requests failed or their answers lost: all 60 outputs were whole, after 20 failed commands were repeated.
- **`get` to files** of 24 unusual values, in three formats.
- **Races:** 657 jobs each read one current snapshot of a Delta table on S3 during 403 overwrites. Two writers appended 566 jobs to one Iceberg table, with 469 commands killed and repeated, and each job was there once.

Two first runs showed differences that were the harness's own: a stale `version-hint.text`, and a comparison that included nullability. Both passed once corrected.

## Differences that were not filed

- Spark gives a NULL list once all of its elements' old fields are dropped, and a struct of NULLs for a NULL struct whose field is a partition. Braid gives what was written.
- Delta 4.0.0 wrote a local time with a `Z` as a partition value when the session's zone was not the JVM's. Braid follows the log, and so differs from Spark.
- pyarrow reads no rows from `empty_data_pages_v1.parquet` and `_v2`, and braid reads three. The `alltypes` samples differed in how `INT96` is typed, and were not compared further.
- fastparquet's durations of under a day load as `TIME`, though the manual says that pandas' durations are refused.
- Avro's unions of `int` and `long`, or of `float` and `double`, become structs.
- A `--date-format` with `%M` for the month is accepted, and gives January.
- These are refused with a misleading message: Polars' folder `p=a?b`, the folders `p=inf` and `p=0x1F`, and an empty S3 folder marker without a slash.
- `get` refuses an Iceberg table with a `void` partition field, and makes a folder of Parquet for a name that ends in `.ndjson`.
- S3 keys with `/./` or `/../` are passed over as hidden, and a location with `//` is read as if it had one slash.

## Earlier leads

| Lead | Result |
|---|---|
| U12 | Filters and joins on Iceberg and Delta files held, but the scripts of R5 and R6 were not ported to them. |
| U14 | It is mended: `If-None-Match` is sent only when a multipart upload is completed. Amazon itself was not tried. |
| UTF-8 after Windows-1252; a second header or dashes; `Int128` | These are M2522, M2524 and M2523. |
| Over 20,480 rows of `{}` before a key | It is mended. |

## Leads without time

- No node was killed, and no test had several sites. Google's and Azure's stores, and Flink's own equality deletes, were not tried.
- Spark's `CONVERT TO DELTA` and `REORG`, and one rewrite of position deletes, failed inside Spark, so those tables were not read.
- By reading, `userS3Endpoint` ignores `[profile default]` and `$AWS_DEFAULT_PROFILE`, and then falls back to Amazon. It was not run, since that request would leave loopback.
- The cause of M2529 may also keep a filter on `ts` from waiting for a late site.
- Old parquet-cpp may have written wrong `min_value` bounds for decimals, which the fix for M2528 should cover.
- A JSON file with only a byte order mark was not tried again.
