# M2403: `--replace` through a link such as `latest` wipes the rows of the folder that the link used to name

Kind: lost data
Status: fixed

## Who found it

The tester of the fix for M2260 found it. That fix caused it: a build from before eb05c507 refuses this replacement.

## How it showed

Two batches of one day are written as `part-…` files to `batch1/day=…` and `batch2/day=…`. Each is loaded as `latest/day=…`, through a symbolic link that is moved to the newest batch. Neither load needs `--append`.
The second batch is written again, and given to `--replace` by the same path. The command exits with 0, and leaves 100 rows of 200. It takes no fault, and showed in every run.

The command does say that no new file resembles one of the old, and `braid revert` has the rows for a day. With the folders' own paths it is refused, which is the control.

## The promise

docs/reloading.md says that "a partition that came from two folders needs two", and that a replacement is refused if it gives one of those without the other. See also promise 17a.

## The cause

Two guards disagree on what a folder is. A load goes by the real path (`Fingerprint.Folder`), sees two folders, and so needs no `--append` and records no `Load.Appended`.
`folders` in `internal/ledger/replace_match.go` falls back on `Branch`, the path as it was typed, for an old file whose real folder is not offered. So it sees one folder, which Spark has written again.

## The fix

`linkTargets` keeps apart the real folders that one typed path has named in a partition. A single old folder can still give way to a new one behind the same link, and two need two.
Only `part-` files and a partition's Parquet files record `Fingerprint.Folder`. For other files see [M2267](M2267.md).

## What it cost

A folder of links to files in several real folders needs as many to replace it under new names, or `--drop-unmatched`.

## The test

`TestAFolderStandsOnlyForOneThatItWritesAgain` in `internal/ledger`, which failed without the fix. `check/bugs` has the tester's script.
