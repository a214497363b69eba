# M7556: Dropping a load of many days voids a dark site's seal of tonight, with no warning.

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to logs and restores, at e57a74e6.

## How it showed

Plain use during an outage. Promise 96: "With three sites, the cluster works on without any one, with no operator. Every job ends after the faults".

Site b loads and seals tonight's day while it is cut off. An administrator drops one load of b's with the 365 days of 2025, and gets no warning. When b returns, the night's job waits for good: "site b has not sealed day=2027-01-04". Sealing again ends that. With a load of 31 days the job runs. It repeated 2 times in 2. a97ca6ca runs the job.

## The cause

`noteMissed` in `internal/ledger/tabledb/missed.go` keeps the lost partitions as `Brief` gives them, and beyond `failedLoadBytes` that is the one name "". `voids` then finds that this overlaps every seal. A drop by id does not warn of the silent site. See M7551.

## The fix

The record keeps the newest 250 or so dates, and one time that stands for all older ones. So only a seal of a date in or before the dropped range is void. It costs one stored field.

## The test

`TestTheDropOfALongBackfillVoidsOnlyTheSealsOfItsDates` in ledger, and
`check/bugs/M7556_drop_of_a_long_backfill_voids_a_dark_sites_seal.py`.
