# R49: A node of another wire version looks dead, and a backup does not name its format

Kind: other promise
Status: fixed

## How it showed, and its cause

A reviewer found it by reading, at 571efa79. An operator could not tell a node that had missed an upgrade from a dead one.

A refused handshake named no version, and a backup's first line was the same in all formats.

## The fix

Nodes tell each other their versions, and the doctor and `braid nodes` name them ([one-duckdb.md](../one-duckdb.md)). A backup's first line has its format ([formats.md](../formats.md)).

## What it cost

Nothing beyond what those entries give.

## The test

`TestTheDoctorTellsAnotherVersionFromADarkSite` in `internal/node`, and `TestABackupOfANewerFormatIsRefusedByName` in `internal/ledger/voter`.
