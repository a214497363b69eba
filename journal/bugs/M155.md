# M155: A table that was remade from a copy of itself counts as out of date

Kind: broken promise
Status: fixed

## How it showed, and its cause

Found when dbt put a model back ([M152](M152.md)). After `CREATE TABLE staging AS FROM t` and `CREATE OR REPLACE TABLE t AS FROM staging`, every query on `t` warned that it had read rows of `t` which had been replaced,
and `braid sql --request-id` refused it. The search for replaced input follows the rows back through `staging` to the first `t`.

## The fix

A replacement does not count if it was made by one of the jobs through which the rows came (`service/outdated.go`). A query that reads `staging` itself is still warned.

## What it cost

Nothing.

## The test

`cmd/braid/testdata/repeats.txtar`, which failed without the fix.

## Attempts to break it

An independent reader remade a table on real nodes by way of two others, on two nights in a row, and with the staging table dropped. Its readers were not warned; those of a copy that was really out of date were.
Between the second night's two statements the table does count as out of date, since the staging table from which it came has then been replaced.
