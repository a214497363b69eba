# M1101: DuckDB 2.0.0 gives four wrong answers

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A reviewer read the log of DuckDB's next patch release, and tried its fixes through braid. Every job reported success. Tests that judge by the same DuckDB could not see them.

| Case | Upstream's fix |
|---|---|
| `IS NULL` on an attached Parquet file whose PLAIN page has one text value and NULLs passed every row | #27514 |
| A filter on an attached INT96 column went by bounds in the footer, which some writers order as bytes | #28180 |
| A correlated subquery that joins two `unnest`s of a list with a NULL lost rows | #28412 |
| Dates in `America/Havana` went by old zone data | #28108 |

## The fix

DuckDB 2.0.1. [one-duckdb.md](../one-duckdb.md) says what the old one has left on disk.

## The test

`TestDuckDBGivesAnswersThatAreKnownWithoutIt` in `internal/kernel` states the answers. All five of its queries fail when it is linked with 2.0.0. Havana's answer was checked with Python and tzdata 2026f.
