# M43: After a drain is undone, a failed load at that site holds jobs on days that are whole

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 8021 of the recorded check, `--with requests`, at `688a4d6`. A site's rows had moved to its heir, and the drain was then undone. The site went on loading its whole folder, and one load failed on
`_temporary` in the newest day. A job on an old day, which the table had whole, waited because that site "gave up a load of" that day, and failed at its deadline. The same job had finished beside such a failure before the drain.
No answer was wrong. Repeating the load with success, or `braid forgo`, is the remedy that the job names.

It is a sibling of [J2](J2.md). `Ledger.lacking` looked for a file's name only in loads that lie at the loader's site, and not in those that came from it.

## The fix

It goes by the site that made each load. The same mistake gave a short answer at the heir ([M130](M130.md)).

## What it cost

Nothing.

## The test

`TestASiteDoesNotOweTheFilesThatItHasHandedToAnHeir` in `internal/ledger`, seen to fail without the fix, and `M43_failed_load_after_undone_drain_holds_old_days.py`.

## Attempts to break it

An independent reader tried the other side on real processes: after a drain and a removal, a failed load of the heir's whole folder held no job on a day that was whole. Its test failed with the fix undone.
