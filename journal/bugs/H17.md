# H17: Beginning a drain makes jobs that wait for that site's rows finish without them, unmarked

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

The brief's second promise: a job "is never reported finished while any input site's data is missing". Tonight's job is waiting, with "site d has not loaded day=…". The operator runs `braid drain d`, which moves and drops nothing.
Within seconds the job finishes with 200 of 300 rows, exit code 0, no warning and no partial mark. After `--undo`, d loads the night, but finished is final. A drain can last days, and every night's jobs then do the same while d's loader is refused.
docs/sql.md admits this ("it is being drained"), though docs/operators.md says that it is *removing* a site that ends the wait for its seals. By reading, a failed load at d stops holding jobs in the same way.
Cause: `sitesOf` (driver/late.go:370) excuses a draining site, and await/doubts.go:19 leaves out the warning too.
Fix: excuse only a removed site; a draining one can still seal. Or mark such outputs partial, naming the site.
Evidence: reproduced with H17_drain_releases_waiting_jobs.py.

## The fix

Only a site's removal, or a declaration that leaves it out, excuses it. A draining site can still seal. See [Waiting by default](../waiting-by-default.md).

## What it cost

Availability: during a long drain, jobs wait for the site's seals or for `braid declare --sites`, and the drain waits for the jobs that were submitted before it.

## The test

`TestADrainDoesNotExcuseALateSite`, seen to fail without the fix.

## Attempts to break it

See [Waiting by default](../waiting-by-default.md#attempts-to-break-it), for the rule that these fixes share, and the random worlds of [J1](J1.md).

Another independent reader drained a late site to an heir on real processes. A job that was already waiting went on waiting once the rows had moved, and a new one waited too. After `--undo` and the site's load, a job had every row.
