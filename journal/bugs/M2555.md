# M2555: An output that has expired since the backup is dropped again seconds after the restore, though its files were held for it

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

An output expired after a backup. The backup was restored, and at the keeper's first round `braid get` failed again with "dropped: it expired". Its files were still held.
An output that had been dropped by hand came back and stayed. It showed in every run, for an output without a name, and once for a named one, which could be read for a few seconds.

By default this takes every output without a name from a backup that is a day old. The operator can only race the keeper with `braid policy`, since the restore brings the old policy back.

## The promise

Promise 40 ("A restore makes all that the backup names readable"), and docs/backup.md: "a restore finds every table and output as it was then, even if it has since been replaced, dropped, compacted or expired".

## The cause

`leadership.expireJobs` (storage/keep/expire.go) knows nothing of a restore. The day of grace spares only files, and not records. By reading, retention and the end of the day for `braid revert` act as promptly.

## The proposed fix

Expire nothing by age while `GraceLeft` is above zero. That costs no disk, since the files stay for that day anyway.

## The fix

No output or job record expires by age during the day after a restore. A table's retention still applies, since it would drop the same days with or without the restore.

## What it cost

The ledger keeps a day's more records.

## The test

`check/bugs/M2555_restored_output_expires_again_at_once.py`, which shows the bug without the fix.
