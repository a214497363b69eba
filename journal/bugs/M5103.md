# M5103: Slices and copies make the night's job on an attached folder wait for a complete day, since their own listings count as deliveries.

Kind: crash or hang
Status: fixed

## Who found it

The tester of copies by key, at a97ca6ca.

## How it showed

Crash or hang. Plain use. "This never changes an answer or a wait" (docs/slices.md).

One batch writes four files of yesterday into an attached folder, within ten seconds. Without a copy, a job on that day runs at once. With `--copy-by k`, it waits: "site a delivers its rows piece by piece, and may have more of day=...". It stays so until the next day's files come, an operator runs `braid load --through`, or its deadline fails it. In one trial the next date was held too, though it came as a single file. It repeated 3 times in 3.

**No copy is needed.** With the default policy and links of 16 Mbps, a named nightly job ran on its first two nights, and so got slices. On its third night it waited in the same way, until its deadline failed it. With `--slices off` all three nights ran. That repeated 2 times in 2.

## The cause

Each listing between jobs is recorded as a load of its own. `deliveriesOf` in `ledger/tabledb/deliveries.go` counts each load as a delivery, and three make a stream (`await.ManyDeliveries`). A job's own listing would have counted files within an hour as one (`run/attach/deliveries.go`).

## The fix

An attached partition's deliveries are counted only by its files' times and its commits. The number of listings that found them no longer counts.

## What it cost, and what is left

Three files that a stream writes within one hour count as one delivery, even if jobs ran between them. A plain file that grows still counts once for each listing that finds it larger.

## The test

`check/bugs/M5103_copy_makes_the_nights_job_wait.py`.
