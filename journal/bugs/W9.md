# W9: An Iceberg table that was registered again gives its abandoned rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use of `--trust-newest`, after a rare repair. Promise 40b.

A table is registered again from an earlier metadata file, and gets a commit. Jobs give the three abandoned rows and lack the new one. The flag accepts only the risk of a failed commit, and none failed; the newest file is the right one.

Cause: `metadataIn` in lake/iceberg_metadata.go takes the highest number. It sees that another file was written later, but objects only if the table's UUID differs. Fix: also refuse if that file has a later `last-updated-ms`. R17 is in the same function.

## The fix

If the file that was written last has a later `last-updated-ms` than the one with the highest number, and is not in that one's `metadata-log`, jobs wait and name both. Braid does not take the later one, since a slow writer's failed commit looks the same.

## What it cost

After such a failed commit, jobs wait until the next commit, or until its file is removed. A table that was registered again and has had no commit since shows nothing in its folder; only its catalog knows.

## The test

`TestALaterCommitWithALowerNumberIsNotPassedOver` in `internal/source/lake`, and the script in `check/bugs`.
