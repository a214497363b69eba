# M7405: If a site loses its log together with the ledger, jobs finish without its confirmed loads.

Kind: lost data
Status: fixed

## Who found it

The tester of the operator's tools, at 51d84192.

## How it showed

Lost data. Two of three sites lose their only disk, which is just the case for a restore. Promise 32: "If most of those voters lose their disks, the site may forget its latest loads, so jobs wait on every table that it was loading" (docs/ledger.md).

The ledger is down, and site c confirms three loads in its log. Then a and c lose their disks. The operator restores b's own copy, which has every write of the ledger, and heals all that `braid loads --lost` lists. The next job finishes with 1 row of 4. Nothing waits or warns, and no command names the three loads. If only c loses its disk, the job waits for `braid forgo`. It repeated 2 times in 2.

A log that is lost later, once the restored cluster has run, does hold jobs.

## The cause

`buildNext` in `internal/ledger/voter/succession.go` leaves `MayLack` unset if the ledger has been restored since the log's record was written, "since the operator then knows that recent loads are gone". `prepareTable` in `internal/ledger/sitelog/epoch.go` then records no debt. But an own copy has no date that tells the operator what to load again, and a site loads for the whole of the ledger's outage. The fixes that are proposed for M5402 and M5407 do not reach this, since they go by what the log still has.

## The fix

Every new epoch of a log now owes all partitions of the tables that its site was loading. The exception for a restored ledger is deleted, with the field `MayLack`.

After a restore, a site that has lost its log needs `braid forgo`, as it does without a restore.

## The test

`TestALogThatMayHaveLostWritesOwesEachGrantedTableOnce` in internal/ledger, and `check/bugs/M7405_log_that_is_lost_with_the_ledger_holds_no_job.py`.
