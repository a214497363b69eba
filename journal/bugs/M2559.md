# M2559: A backup that has run for longer than `--patience` gives up at its first lost connection, and says that no node could answer

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

A backup with a patience of 10 s had been arriving over a slow link for 12 s when a proxy reset its connection once. The node was well. The command did not try again, and exited with 5: "no node could answer for 10s".
With a patience of ten minutes it tried again and succeeded. It showed in every run, and also twice when the link was silent for four seconds. By default it takes a backup that lasts over a minute. No partial file was left.

## The promise

docs/commands.md: `--patience` is "how long to keep trying while no node answers".

## The cause

`Client.try` (client/client.go) counts from the start of the first call, and `Client.Backup` makes the whole transfer within one call. A download allows for its progress (client/output.go), and a backup does not.

## The proposed fix

Count the patience from the last byte that arrived, with a bound on the number of fresh starts.

## The fix

A backup whose last try had received bytes gets its patience again, up to three times.

## What it cost

Nothing.

## The test

`check/bugs/M2559_long_backup_gives_up_at_its_first_lost_connection.py`, which shows the bug without the fix.
