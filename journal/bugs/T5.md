# T5: A job that changes driver outlives its deadline

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The tester of the core found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Crash or hang. Several faults: two of five sites are dark. Promises 6c and 4a.

A job reads an output whose manifest is a file, as it is from about twenty parts on. Both sites that have the file go dark, and one of them drove the job. A third site takes it over. With a deadline of 25 s it still runs after 60 s, and `status` gives no reason. It should fail at its deadline, as it does when the manifest is small. It repeated 2 times in 2.

Cause: `persist` (driver/attempt.go) repeats each step of `prepare` without looking at the deadline or setting `waiting`, and `gate.pinned` turns `ErrManifestUnread` into a wait only before the pin. Fix: let `persist` record its error as the job's wait, and apply `wait.giveUp` to it. By reading, `term.resolve` (site/resolve.go) hides the same error from the driver.

## The fix

Every step that a driver tries again, publishing included, now goes through one rule (`driver/persist.go`). The job's status and the list of jobs show the step's last error.
An error that every node would get at every try fails the job at once (`ledger.IsFinal`). Any other fails it at its deadline, or after six hours without one.
A step must have failed for five seconds first, since a job that is merely late goes on.

Three other loops had the same fault:

- A site that cannot look up a job's splits now reports the error to the driver, which treats it as any other wait (`site/resolve.go`).
- A table that changes under every look counts as a failed try after 20 looks.
- A running job without a deadline had no limit at all ([M2880](M2880.md)).

## What it cost

A job that would have gone on after a long outage now fails, and needs `braid retry`. While the ledger has no quorum no job can fail, since that is a write.

## The test

`TestAStepThatKeepsFailingIsShownAndEndsAsAnyWait` in `internal/run/driver`, and the tester's script, which failed before. The report of a site's look-up and the count of looks have no test of their own.
