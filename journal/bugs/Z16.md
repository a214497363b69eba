# Z16: A job that was retried three times does not convert lost rows again

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; an ordinary fault. Promises 38e and 20.

The first loss of a converted split fails such a job, which says to look at the site's disks. After two retries it starts again by itself and finishes. One more `retry` is the remedy, as the error says. Seen 3 of 3 times.

Cause: `attempt.relist` in driver/attempt.go counts `Try()`, which users' retries raise too. Fix: count new listings in the record, as `Rereads` are, and clear that count at a user's retry. Elsewhere, by reading: restarts for late loads use up the same count.

## The fix

The job's record counts its new listings in `Relists`, and a user's retry clears that count. `Rereads`, which bounds how often a job asks all its sites again, had the same two faults:
it outlasted a user's retry, and attempts that only read from other sites used it up. Neither is so now.

## What it cost

A job's record has one new field. A job that is open during the upgrade may list its files up to three more times.

## The test

`TestOnlyLostRowsUseUpAJobsNewListings` in `internal/run/driver`, and the tester's script.
