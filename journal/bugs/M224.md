# M224: With two sites, a job that is accepted while one is dark is lost with the other

Kind: broken promise
Status: fixed

## How it showed, and its cause

An acknowledged job should stay listed. In a cluster of two sites, `submit` waits at most 3 s for the site with few votes, and not at all once that is known to be dark ([M170](M170.md)). If the site with the votes
is then lost for good, the ledger that is restored at the other has no record of the job. It never runs, and its name means the job before it. No output is lost, since such a job cannot be reported as finished.

## What was tried first

No fix keeps every promise. While one of two sites is dark, there is no second place for the record, so `submit` can only succeed with one copy, or fail. Making it wait as a load does is one line in `service/second_site.go`.
But a dark site must only delay a job, and the reproduction of [I10](I10.md) and `TestAJobThatWaitsForASecondSiteUsesOneThatJoins` both demand that the job is accepted then. Every outage of over a minute would fail the
night's `submit`, to guard against a loss after which an operator has to restore the ledger by hand anyway. So the job is accepted.

An independent reader came to the same end. A `submit` that records the job and then exits with 5, as `cancel` does, would keep this promise. But a script stops at that code, and a folder counts the job as failed, so a dark site would then
cost the jobs behind it, which is worse and far more common. A warning would keep neither promise.

## The fix

That reader's objection holds only for a command that goes on to wait. So `Submit` still accepts the job, and marks its answer `unconfirmed`. `--wait`, `sql` and a folder that is waited for ignore the mark, since
they report only outcomes, and those are confirmed. A command that reports the submission itself repeats the request until the mark is gone (`cmd/braid/submit_confirm.go`), and after its patience exits with 5, as every other change does there.
A folder with `--wait=false` submits all its jobs first, and confirms them together.

## What it cost

With one of two sites dark, a script of bare `submit` commands takes a minute for each, and stops at the first if it checks exit codes. A program that calls `Submit` must look at the mark itself, or wait for the job.

## The test

`check/bugs/M224_job_accepted_at_one_of_two_sites_is_lost.py`, unchanged, and `TestOneOfTwoSitesRunsASubmissionButDoesNotConfirmIt` in `internal/node`.
