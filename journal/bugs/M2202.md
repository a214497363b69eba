# M2202: a load that fails while a job waits for a dark site does not hold that job, which finishes without its rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, by reading how a provisional pin becomes final.

## How it showed

Site c is dark, and the night's job is submitted. It shows as `waiting`, and can do so for hours. Meanwhile site a's last load of that day fails on a bad row. Its error says that jobs which may read its files wait, and the ledger has the failure at once.
When c returns, the job finishes without those rows. `get` exits with 0 and has no warning, and the output is not partial.

In the control, c has also not loaded the day. That job shows as `waiting` too, and the same failure holds it, as it should. A user cannot tell the two apart by their states.
It shows every time, whether the site is cut off or its node is killed.

## The promise

The brief's second promise, and 38b. docs/waiting.md says that "a later load holds the job only if it fails", that "a failed load holds every job that may read the partitions of its new files",
and that a job's "input is final only once it shows as `running`".

## The cause

The job passes the gate at once, and is pinned provisionally. From then on only a *delayed* notice sends it back to the gate (`followUp` in internal/run/driver/owed.go, and `ToldLate` and `guardUndelayed` in internal/ledger/provisional.go).
A failure at a site that can reach the ledger is not delayed, so nothing looks at it. The same failure at the dark site would have held the job.

M2205 is a related gap.

## The fix

The write that records a failed load also writes one key for its table (`failedKey`). After each site's answer, the driver reads that key along with those of delayed notices.
If it is newer than the pinned version, and the pin is still provisional, the job goes back to the gate. The publishing write of a small job guards the same key.
The removal of an awaited site now counts as its answer, so the same check follows it.

We did not judge the table's open failures instead. A load that had failed and been repeated during the wait would then have left no trace, and the job would still have lacked its rows.

## What it cost

No round trip. A job discards its early work even if the failed load is in a partition that it does not read.

## With the sites' logs

A failure is now in its site's log. A job that has been held up asks its other sites once more before it shows as running, and starts again if a load has failed there since their cuts.
At first it did so only after a wait of 2 s, and the script showed the bug again, since its dark site was back sooner. Now any failed or waiting answer counts, and so does a second's silence.

## The test

`TestALoadThatFailsWhileAJobWaitsForAnotherSiteHoldsIt` in `internal/run/driver`, and the script in `check/bugs`.
