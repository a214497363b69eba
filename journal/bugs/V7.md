# V7: A loaded table is not found by the name that it was loaded under

Kind: other promise
Status: open

## How it showed, and its cause

The tester who reviewed the design found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise: 5. 2 of 2 runs.

`Ärzte` is dropped, and `braid load ärzte` says "loaded 1 row ... into ärzte". `FROM "ärzte"` is refused: "does not exist". `Arzte` and `arzte` work.
Seen once each: without the drop, the second load's rows go into `Ärzte`; and a load into `öl` is accepted beside a job `Öl`, whose output `FROM "Öl"` can then no longer read (promise 38b).

Cause: `tableID` in ledger/keys.go folds all of Unicode, and the planner, like DuckDB, only ASCII. A head also keeps its first spelling through a drop (ledger/announce.go).
Fix: one fold for all names of relations, or refuse a name that differs from another only outside ASCII. Let a table that is made again take its new spelling. M670 and M925 are this mistake for columns.

## What has been done

No fix has been tried yet. `check/bugs/V7_loaded_table_is_not_found_by_its_own_name.py` still shows it with DuckDB 2.0.1, and is expected to fail.
