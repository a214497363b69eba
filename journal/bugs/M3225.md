# M3225: A quiet site's nightly load of its growing folder is refused once all its days have expired

Kind: broken promise
Status: fixed

## Who found it

The tester of the core.

## How it showed

A site runs `braid load scans /logs && braid seal scans day=...` each night, and has had no new files for a while, as a depot that closes for a season. The load exits with 0: "nothing to load".
On the night when its newest day expires, the same command exits with 3: "nothing is left to load". So the seal is not run, that night or any later one, and the jobs of all sites wait for it. It showed in every run.

## The promise

docs/retention.md: "A load skips files that would expire at once, so you can keep giving it the same growing folder." Promise 17 says that a repeat adds nothing. A sound night no longer runs unattended.

## The cause

`Ledger.BeginLoad` (ledger/load.go) refuses any offer of which `passOverExpired` leaves nothing. That is right for a backfill of old days, but it also meets files that the table has had.

## The fix

An offer that is wholly passed over is answered as a repeat, with the note, if its newest day is the last that its site has loaded (`allPassedOver`). A backfill, a later day and a replacement are still refused.

## The test

`TestAQuietSiteMayRepeatItsFolderOnceAllOfItHasExpired`, and `check/bugs/M3225_quiet_sites_nightly_load_is_refused_once_its_days_expire.py`.
