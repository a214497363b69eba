# M7551: After 17 drops of old days, a dark site's sound night waits, and the hint advises dropping all its rows.

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to logs and restores, at e57a74e6.

## How it showed

Plain use during one outage. Promise 96: "With three sites, the cluster works on without any one, with no operator. Every job ends after the faults".

Site b loads and seals tonight's day while it is cut off. An administrator drops 17 old days in a loop. When b returns, the night's job waits for good: "the drop ... missed loads from before it ...; if they should go too, drop them by their ids, or all with `braid drop --table scans --site b`". No drop named that day, and that command would delete every row that b has. With 16 drops the job runs. It repeated 2 times in 2. a97ca6ca runs the job.

## The cause

`noteMissed` in `internal/ledger/tabledb/missed.go` keeps 16 drops for a site, and makes the two oldest one with `Named` and no `Partition`. `escapees` and `voids` then take it for a drop of all the site's rows.

## The fix

Two records that become one keep the partitions of both, as a debt does, and only within one outage. The hint names the partition that is owed, and no more. It costs up to 8 KB in the head for a site that has missed hundreds of drops.

## The test

`TestManyMissedDropsHoldOnlyTheirOwnPartitions` in ledger, and
`check/bugs/M7551_seventeen_drops_hold_a_dark_sites_other_days.py`.
