# P4: `revert` brings back rows of a load that was dropped

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester who checked a record of clients' requests against the promises found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use. Breaks 38c, and "a drop cannot be undone". A load has two days, one of which is replaced. `drop --load` says "dropped", with exit code 0, and takes only the other day.
Reverting the replacement then brings the dropped load's rows back, and jobs count them. R50 is the same mistake for a load that was wholly replaced, where the drop is at least refused.
Repeated: 3 of 3 times, and twice in the record. Cause: `txn.drop` (internal/ledger/drop.go) releases replaced partitions only if `s.Load == ""`.
Fix: release them for a load too, and refuse the revert, as `checkRevert` does for rows that a site no longer keeps. `--load` with `--partition` has the same fault (seen once).

## What has been done

No fix has been tried yet. `check/bugs/P4_revert_brings_back_a_dropped_load.py` still shows it with DuckDB 2.0.1, and is expected to fail.
