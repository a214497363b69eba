# X4: A plain `remove` releases the jobs that a failed load holds

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the operator's tools found it, at 571efa79. A draining site refused its nightly load, which held tonight's job. `remove` succeeded without `--force`, and the job finished at once with 6 for 1,006 and no warning.

The removal looked at a site's rows and open loads, but not at its failed ones, and the driver dropped a removed site's failures in silence. The same held for a killed loader's announcement, and for a notice that the site had yet to record.

## The fix

The write that removes a site is refused while a failed or announced load there holds jobs, and a new failure makes it try again (`ledger/leave_debts.go`). A site that is in reach is also asked for unrecorded notices. After `--force`, its failed and open loads give jobs a warning, until `braid forgo` is run at any site.

A notice that only a dark site has cannot be known. Removal does not wait for a drained site that is dark, since that has usually been switched off.

## What it cost

A script that retires a site stops at `remove` if a loader still runs there.

## The test

The tests in `internal/ledger/leave_debts_test.go`, `TestAJobIsWarnedOfAFailedLoadAtASiteThatWasGivenUp` in `internal/run/driver`, `TestASiteIsNotRemovedWhileItKeepsALoadersNotice` in `internal/serve/membership`, and `check/bugs/X4_*.py`, which also runs both remedies.
