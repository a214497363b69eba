# T5: A job that changes driver outlives its deadline

Kind: crash or hang
Status: open

## How it showed, and its cause

The tester of the core found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Crash or hang. Several faults: two of five sites are dark. Promises 6c and 4a.

A job reads an output whose manifest is a file, as it is from about twenty parts on. Both sites that have the file go dark, and one of them drove the job. A third site takes it over. With a deadline of 25 s it still runs after 60 s, and `status` gives no reason. It should fail at its deadline, as it does when the manifest is small. It repeated 2 times in 2.

Cause: `persist` (driver/attempt.go) repeats each step of `prepare` without looking at the deadline or setting `waiting`, and `gate.pinned` turns `ErrManifestUnread` into a wait only before the pin. Fix: let `persist` record its error as the job's wait, and apply `wait.giveUp` to it. By reading, `term.resolve` (site/resolve.go) hides the same error from the driver.

## What has been done

No fix has been tried yet. `check/bugs/T5_job_that_changes_driver_outlives_its_deadline.py` still shows it with DuckDB 2.0.1, and is expected to fail.
