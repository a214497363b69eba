# V7: A loaded table is not found by the name that it was loaded under

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester who reviewed the design found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise: 5. 2 of 2 runs.

`Ärzte` is dropped, and `braid load ärzte` says "loaded 1 row ... into ärzte". `FROM "ärzte"` is refused: "does not exist". `Arzte` and `arzte` work.
Seen once each: without the drop, the second load's rows go into `Ärzte`; and a load into `öl` is accepted beside a job `Öl`, whose output `FROM "Öl"` can then no longer read (promise 38b).

Cause: `tableID` in ledger/keys.go folds all of Unicode, and the planner, like DuckDB, only ASCII. A head also keeps its first spelling through a drop (ledger/announce.go).
Fix: one fold for all names of relations, or refuse a name that differs from another only outside ASCII. Let a table that is made again take its new spelling. M670 and M925 are this mistake for columns.

## The fix

A load, an attachment or a declaration is refused if the ledger has the table under a spelling that SQL takes for another name (`ledger.CheckTableSpelling`). A new table is also refused beside a job in any spelling that it would occupy. See [names.md](../names.md).

## What it cost

A loader that wrote `ärzte` for the table `Ärzte` must now spell it as the table does. The spelling outlasts a drop.

## The test

`TestALoadIsRefusedANameByWhichNoQueryWouldFindItsRows` in `internal/serve/service`. The script of V7 in `check/bugs`, which shows the bug without the fix.
