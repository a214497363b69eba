# M1: A drain waits for every job that began before it, however long that job lives

Kind: crash or hang
Status: open

## How it showed, and its cause

Seeds 1800, 1843 and 1844 of the recorded check took over 90 s to retire a site, and last waited for "jobs that may still use it". Promise 31 says that a drain ends while jobs go on.
`jobObstacles` (internal/membership/obstacles.go) counts each open job that was submitted before the drain, is driven at the site, or has pinned rows there. A job keeps reading the
leaving site's copy after its rows have moved to the heir, so one that runs for hours holds the drain for hours. Nothing is lost, and cancelling the job ends the wait.

## What was tried

Nothing yet. `Ledger.Reread` ([B6](B6.md)) can already begin a new attempt with the same input. It would have to pin the heir's copies of the moved loads, which `Load.Was` names, and
to record that its driver knew of the drain.

## The test

M1_drain_waits_for_a_long_job.py is expected to fail.
