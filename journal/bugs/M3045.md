# M3045: A refused revert tells the user to drop the old rows of a drained site, whose files may be gone

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to jobs and waiting.

## How it showed

Site b loads integers. A bad replacement at site a then makes the column a DOUBLE, and b is drained to a. `braid revert` is refused: "later loads such as [...] hold that type. To have BIGINT back, drop those ... and load their files again."
The load that it names is b's, which is older than the bad one. A user who follows the advice drops the only copy of a closed site's rows. The message does not say whose they are.
It showed in every run. The refusal came with the fix of [M2590](M2590.md). A later load of a file with only a header also causes it, though that has no rows.

## The promise

The revert of a wider type is refused if a later load is in the table, and that load can be loaded again (docs/reloading.md). A remedy must not lose confirmed data.

## The cause

`refuseLastingType` and `newestRows` (ledger/narrow.go) go by `Load.Since`. For rows that a drain has moved, that is the version of the move.

## The fix

If any of the later loads has moved from another site, the refusal offers only `--keep-types`. Otherwise it advises the drop only to a user who still has the files.

## What it cost

Such a column stays wide.

## The test

`check/bugs/M3045_refused_revert_says_to_drop_a_drained_sites_rows.py`, which shows the bug without the fix.
