# M626: A killed load leaves no trace if most of its files are loaded within the minute

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it. A load of 500 files of one day and one of the next was killed. The first day alone was loaded before the killed load had expired. That then left no failure, and a job on the second day finished without its rows.
A load counted as the rerun of an open one if it had a sample of 32 of that one's paths. Expiry, seals and waiting jobs all trusted that.

## The fix

The sample now only rules loads out. If it matches and may be incomplete, the commit reads the open load's list of files, and must have every one (`Ledger.superseded`). If the list cannot be read, the killed load stays owed, and a repeat of its command makes it good as before.
Loads that have already been given up are no longer compared, since their failures are judged by all their files.

## What it cost

The rerun of a killed load of 32 files or more reads one more list if its files differ, and waits at most 3 s for that. The record of an interrupted load has lost three fields, which are ignored in old records.

## The test

`TestALoadOfAllButOneOfAKilledLoadsFilesIsNotItsRerun` in `internal/ledger`, which was seen to fail without the fix. The tester's case was played again on real nodes, and all four jobs went on waiting.

## Attempts to break it

Another tester ran the first tester's case once more, and all four jobs went on waiting. A killed load of 101 files was rerun on real nodes as it was, with a file more, and with one changed.
Each time a waiting job finished within a second, with all the rows, as before the fix. A list that cannot be read was not tried.
