# M3041: A table stays marked as partial after a whole rerun, if its script has created the same view again

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to jobs and waiting.

## How it showed

A nightly script has `CREATE OR REPLACE VIEW` and then `INSERT OVERWRITE t PARTITION (region) FROM` that view. It runs with `--allow-partial` while a site is late, and runs again unchanged once the site has loaded.
The table then has all its rows, but queries on it are still marked as partial, for a load that has come. It showed in every run. This is a regression from the fix of [M2725](M2725.md), and a81cffc7 ends the mark.
A mark that a81cffc7 made through a view also outlasts a whole rerun after the upgrade, even if the view is not touched, since the stored hash has no sources.

## The promise

The mark lasts until the same query has overwritten the partitions. A query is another only once a view that it reads has changed (docs/segments.md).

## The cause

`queryWithSources` (ledger/segment_partial.go) names each view by its revision in the ledger, which every `CREATE OR REPLACE` raises. The old revision never comes back, so only an overwrite of the whole table ends the mark.

## The fix

A mark has a second digest, of the query with its views written out, and either ends it (`queryDigests`).

## What it cost

Nothing that was measured.

## The test

`check/bugs/M3041_partial_mark_outlasts_a_whole_rerun_through_the_same_view.py`, which shows the bug without the fix.
