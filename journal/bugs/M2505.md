# M2505: A `--replace` of a table's whole folder is refused, and holds its jobs, while one of its days is about to expire

Kind: other promise
Status: fixed

## Who found it

The tester of the core found it by reading the code, and then played it on real nodes.

## How it showed

A day has passed the horizon, and the sweep that drops it has yet to come, which takes up to a minute after midnight or after a newer day's load. `braid load --replace` of the whole folder then exits with 3:
"the replacement for day=... has no rows", though that day's file is there and has rows. The refusal holds the jobs on all the kept days until somebody repeats the command. It showed in both of two runs.
The error advises `braid drop`, after which, by reading, the day would not be recorded as expired.

## The promise

docs/retention.md says that a load skips files that would expire at once, "so you can keep giving it the same growing folder". docs/reloading.md says that a script which always passes `--replace` works.

## The cause

`beginFrom` (internal/ledger/load.go) takes the old files out of `offer.Sources`, but leaves their partitions in `offer.Replace`.

## The fix

`stillToReplace` takes a partition out of the replacement if all its files were skipped and all its rows are about to expire. One stays if a second date keeps any of them.

## What it cost

Nothing.

## The test

`TestAReplacementLeavesADayThatIsAboutToExpireToTheSweep` in `internal/ledger`, and the tester's script in `check/bugs`.
