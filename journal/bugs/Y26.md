# Y26: A site whose only load was dropped is not awaited

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 4, 6a and 6d. Site b's history is one load, which is dropped by its id to be loaded again, as several refusals advise. A job on a later day, which b lacks, then finishes without b, and with no warning.
`--site` does the same. After the same days are dropped at all sites, it waits. Random nights met this in 5 of 102 runs.
Cause: `lose` in `internal/ledger/loss.go` notes `LastDropped` and `Began` only if `everywhere`, and `sitesOf` in `internal/driver/late.go` knows nothing of `Losers`.
Fix: note them for any drop. `declare --sites` is how a site leaves.

## The fix

Every drop and revert notes where the site's history began. The job's remedy names `declare --sites` for a site that has no rows left. A drop from before the upgrade left no such note, and still gives only its warning.

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/Y26_site_whose_only_load_was_dropped_is_not_awaited.py`, which showed the bug before the fix. See also `cmd/braid/testdata/owing.txtar`.
