# M3042: A table loses its partial mark while rows are missing, if its staging table was narrowed by `INSERT OVERWRITE`

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to jobs and waiting.

## How it showed

A partial `INSERT OVERWRITE t PARTITION (region) FROM stage` misses region y. The staging table is then overwritten with region x alone, and the statement runs again.
The sum is 10 where 30 is right, and there is no mark. It showed in every run, and on a81cffc7 too. The fix of [M2725](M2725.md) covers only `CREATE OR REPLACE TABLE`.

## The promise

Promise 6b, and docs/segments.md: "A query is not the same once a view, a SQL table or an output that it reads has changed."

## The cause

`queryWithSources` (ledger/segment_partial.go) names a SQL table by its entry in `Spec.Inputs`, which an `INSERT OVERWRITE` of that table leaves as it was.

## The fix

The digests include the pinned version of each SQL table that the query reads. A compaction counts as a change too, which errs towards keeping the mark.

## What it cost

Nothing that was measured.

## The test

`check/bugs/M3042_overwritten_staging_table_ends_a_partial_mark.py`, which shows the bug without the fix.
