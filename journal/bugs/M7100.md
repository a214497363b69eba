# M7100: A follower that is dead holds no job and no seal.

Kind: wrong answer
Status: fixed

## Who found it

It was a documented limit of the first follower.

## How it showed

A follower is killed, and its log goes on. Jobs finish without the later lines, and the day can be sealed.

## The cause

The site heard of a follower only while that loaded a batch.

## The fix

The follower keeps a standby open at its site, which becomes a debt for its folders if it is not renewed (ledger/tabledb/follower.go).
It pays that debt once it has caught up. `braid forgo` retires it. See [the design](../following-by-ranges.md).

What it cost: one write to the site's log in each round. A follower that is stopped for good must be retired.

## The test

`check/bugs/M7100_dead_follower_holds_no_job.py`, and `TestADeadFollowerHoldsJobsUntilItHasCaughtUpOrIsRetired` in internal/serve/service.
