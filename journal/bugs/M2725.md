# M2725: a partial mark ends while rows are still missing, if the same overwrite is run on a view or a staging table that now holds fewer partitions

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to names and clients.

## How it showed

`INSERT OVERWRITE t PARTITION (region) FROM stage` ran with `--allow-partial`, wrote region x and missed region y, which a late site had. `stage` was then made anew for region x alone, and the same statement ran again.
The sum of the table was then 10 instead of 30, with no warning. It showed in every run, with a view and with a table. With the filter in the statement itself, the mark stays.
This is a gap in the fix of M2441, and no regression. The file of that bug foresees it, but the known issues do not list it.

## The promise

A mark ends only when the missing rows are written or unwanted: "only the same query is sure to write them" (docs/segments.md).

## The cause

`parseWrite` (ledger/segment_write.go) identifies a query by its text and time zone. The views, macros and tables behind its names, and the search path, do not count.

## The fix

A mark remembers the revisions of the views and macros that its query used, and the jobs whose outputs it read (`queryDigests`). Only a statement with all of those ends it.

## What it cost

A mark that came through a staging table lasts until the whole table is overwritten, even if the staging table is then made in full. Naming the partition in the partial statement avoids that.

## The test

`check/bugs/M2725_overwrite_from_a_changed_view_ends_a_partial_mark.py`, which shows the bug without the fix.
