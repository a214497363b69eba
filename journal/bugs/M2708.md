# M2708: After a load with an unknown flag whose value is a file, the corrected load does not release the night's jobs

Kind: crash or hang
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

`braid load scans /logs --profil a.yaml` fails for its unknown flag. The corrected command loads every file, and exits with 0. The night's jobs still wait, because the "loader owes 1 file, a.yaml".
It is the same with `--config node.yaml`. The first remedy, to repeat the load until it succeeds, cannot work. The second, `braid forgo`, is named by both the status and the repeat.
This is a regression of b48bdc05: at 66e960da the jobs run after the corrected load.
It showed every time, with `check/bugs/M2708_unknown_flags_value_is_owed_as_data.py`.

## The promise

docs/waiting.md: a failed load holds the jobs that may read the partitions of its new files, and "the wait ends when you load or forgo the files".

## The cause

`refuseGuessedLoad` in `cmd/braid/load_unreadable.go` takes every word after the table that exists as a path for data, even the one that follows the unknown flag.

## The fix, and what it leaves

A file that follows a flag is not taken for data, if it lies in no partition and the other paths are of other kinds.

## The test

The script, and its control.
