# I13: A job that waits for a second site does not use one that joins

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 21: "A dark site stops none that does not need it." In a cluster of two sites, b is down, and a job on a's rows rightly waits for a second site. The operator joins site c.
New jobs now finish, but the old one still says "no second site can be reached". It waits until b returns, or by reading until b is removed or the job is retried. It is rare, and those remedies are easy.
Cause: a driver fixes its sites when it begins (internal/decide/job/job.go:123), and `connect` (internal/run/driver/line.go:31) starts drivers over only when a lone site is joined or a site leaves. By reading, a site whose drain is undone is missed too.
Fix: start a stalled job over whenever the set of sites in service grows.
Evidence: reproduced 1 of 1 times with I13_running_job_ignores_a_new_site.py.

## The fix

Drivers start over, from the pieces that exist, whenever a site comes into service: when it joins, and when its drain is undone.

## What it cost

Running jobs are planned again at such a moment.

## The test

The reproduction and `TestAJobThatWaitsForASecondSiteUsesOneThatJoins`, which both failed without the fix.

## Attempts to break it

An independent reader drained the third of three sites, stopped the second, and undid the drain while a job waited. The job finished within two seconds.
