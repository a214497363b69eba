# E10: A job that had to wait gives none of the warnings of missing rows

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: "Where braid does not wait but rows may well be missing, `wait`, `get`, `status`, `sql` and Postgres clients give a warning". For loaded tables those warnings are worked out only at submission. A job waits for site b; b then loads only `region=eu`, though it has always had
`region=us` too; the job finishes with 3 of 4 rows, and no warning. Likewise it finishes empty if the sites go on to the next date. The same query, submitted a moment later, warns. A night's jobs are usually submitted before the logs come, so this is their usual path.

Cause: internal/run/driver/pin.go:185-188 records the verdict's warnings only for attached tables. Fix: when the job is about to be pinned, record the last verdict's warnings for every table. A job that reads this one's output copies its warnings at submission (internal/serve/service/prepare.go, `read`), so it must take them again at its own pin.

Evidence: reproduced 3 of 3 times with E10_no_warning_after_a_wait.py. The part about a reader of the output is by reading.

## The fix

Just before it pins, a job records the warnings of its last verdict, and those of the jobs whose outputs it reads. See [Waiting by default](../waiting-by-default.md).

## What it cost

One more write to the ledger, if there is a new warning.

## The test

`TestAJobThatHadToWaitIsWarnedToo`, seen to fail without the fix.

## Attempts to break it

See [Waiting by default](../waiting-by-default.md#attempts-to-break-it), for the rule that these fixes share, and the random worlds of [J1](J1.md).

Another independent reader let a job wait on real processes, and killed its site as the late rows came. It gave its warning, and so did a chain of two jobs that read it, a retried job, and a query of a table that `CREATE TABLE` had made meanwhile.
