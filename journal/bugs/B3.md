# B3: A load that gives up at a cut-off site leaves no trace, so jobs finish without its rows and a seal passes

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: independent-check.md (seed 1805); `0cb8b25` added the limit to docs/sql.md, and `d14af92` the excuse to the judge, after that run had failed.
Before, promise 18a had no exception: a failed load holds jobs and stops a plain seal. This is the brief's second promise.
No bad file is needed. Any site that has begun a day, and is then cut off for over a minute (the default `--patience`) while its next load runs, meets it.
The job gave 300 of 400 rows with exit code 0 and no warning, and `seal` passed. The cause is that only the ledger records failures (internal/run/load/announce.go:70).
A real fix is possible, since the loader does reach its own site's nodes. Have them sync the failure to disk, and write it to the ledger when they can. A seal goes through
that site, and so can flush those first. A job must ask each unsealed site to flush before it pins; it waits for a dark site anyway.
Reproduced 2 of 2 times with B3_load_gives_up_at_a_cut_off_site.py.

## The fix

A node that cannot reach the ledger within 3 s syncs the loader's notice on three nodes of its site, which write it when they can (`internal/storage/outbox`). A seal and `forgo` wait for that. A job asks every site while it runs, publishes only after their answers, and starts again if they bring a load that would have held it (`driver/owed.go`). See [the account of owed loads](../owed-loads.md).

## What it cost

See [the account of owed loads](../owed-loads.md).

## The test

`TestALoadThatFailsWhileItsSiteIsCutOffHoldsJobsAndSealsEvenAfterARestart` and `TestAJobThatWasPinnedBeforeASiteCouldTellOfItsFailedLoadStartsAgainAndWaits` in `internal/node`, both seen to fail on the code before the fix, and `TestNoticesMayComeLateTwiceAndOutOfOrder` in `internal/ledger`.

## Attempts to break it

See [the account of owed loads](../owed-loads.md#attempts-to-break-it).
