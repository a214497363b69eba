# M7403: If a site is lost during its drain, jobs do not warn after its forced removal.

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools, at 51d84192.

## How it showed

Other promise. One ordinary fault: a site is lost for good while it is being drained, which can take days. Promise 105: "Its rows leave every table. Retry the jobs that waited. Jobs warn until you run `braid forgo TABLE`" (docs/maintenance.md).

Site c is drained to b, and is lost before its rows have moved. After `braid remove c --force`, a job on a day that c had loaded finishes without those rows, and has no warning at all. Without the drain, the job warns and names c. It repeated 3 times in 3.

By reading, a drain that had got halfway leaves an arbitrary part of c's loads in the table, with nothing to tell its readers. So, by reading, it is if the site is up when it is removed by force. The help of `braid remove` says only that "later jobs answer without them".

## The cause

`forgetSite` in `internal/ledger/leave.go` leaves a warning only if the site's grant `MayHaveTail`. It leaves none for the published rows that it drops. A drain ends the grants within a second of its start (`endGrants` in `internal/serve/membership/site_log.go`), and `hearOut` does so for a site that is up.

## The fix

A forced removal that takes any rows leaves the same record as one of a site that may have had a tail, so jobs warn until `braid forgo`. It costs nothing.

## The test

`TestJobsAreWarnedOfTheRowsOfASiteThatWasLostInItsDrain` in ledger, and
`check/bugs/M7403_forced_removal_in_a_drain_leaves_no_warning.py`.
