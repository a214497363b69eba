# M3267: Outputs are called stale once an attached table's lost copies have been converted again, though no file has changed

Kind: false warning
Status: open

## Who found it

The tester of the operator's tools, on real processes at dfaaaf3e.

## How it showed

A site's only node gets a new disk, and the next job converts an attached CSV file again. `braid jobs --stale` then lists the earlier outputs, and `braid get` warns that the table "has gained or lost rows".
The control is a loaded table that is healed from the same file, whose output is not stale. It showed in every run.
An upgrade from 571efa79 does the same to outputs of attached CSV and Parquet files, with no fault at all. The changelog warns only of repeated requests. An upgrade from a81cffc7 does not.

## The promise

Promise 146, and docs/monitoring.md: an output is stale once its input has gained or lost rows. The list tells the operator which jobs to run again.

## The cause

`compare` (run/attach/compare.go) retires such a partition and puts it in a new load. It leaves it out of `Changed`, so no loss is noted.
But `hasOtherRows` (serve/service/stale.go) takes every partition of that new load for added, by `Load.AddedSince`.

## The proposed fix

In `commitListing` (ledger/attach.go), let a partition that gets no source which the last listing lacked keep the version at which it was added, as a healed one does.
