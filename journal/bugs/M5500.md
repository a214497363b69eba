# M5500: A site that lost nothing holds jobs with "may have lost its newest loads", because another site dropped a load of its own during an outage.

Kind: other promise
Status: fixed

## Who found it

The tester who checked a record of clients' requests, at a97ca6ca.

## How it showed

Other promise. One ordinary fault: a site is cut off. "With three sites or more, the cluster works on without any one of them, and needs no operator" (docs/guarantees.md). "You can give it the same growing folder every night" and "A site goes on loading while it is cut off" (docs/loading.md). Promise 96.

While it is cut off, site c loads its growing folder again, and so passes over a file that it has loaded before. Meanwhile site a drops one of a's own loads in the same partition.
When c returns, every job on that partition waits with "site c may have lost its newest loads", until someone runs `braid forgo` at c. No disk was lost, and no row of c's was dropped. The job should run by itself.
The script repeated it 3 times in 3. The random load met it four times in two runs, in the second of them three times.
journal/site-ingest.md describes this wait for a dropped file that the dark site has passed over, and the project's check applies `forgo` when it sees it. The manual and the known issues do not name it.

## The cause

`oweIfDropped` in internal/ledger/tabledb/afterwards.go compares only the names of partitions. It does not ask which site's rows, or which load, the drop took.
`noteFailedLoads` in internal/run/driver/late_loads.go then words every debt that has a `Why` as a lost log.

## The fix

A dark site now records which files it has passed over. After a drop that went on without it, it owes only those that the table no longer has, and loading them again pays that.

It costs a dark site one write to its log for each load that passes over published files. Beyond 4,096 such files of one loader, the site owes their partitions as before.

## The test

`TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed` in internal/ledger, and `check/bugs/M5500_repeat_at_a_dark_site_and_a_drop_elsewhere_hold_all_jobs.py`.
