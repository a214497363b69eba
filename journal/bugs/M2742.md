# M2742: `--append` refuses a spool's new file if its first row is the only row of any earlier file, and no flag loads it.

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

A script loads a spool with `--append` and deletes each file. One night's file has only `apple,1`. Two nights later, a new file with another name has `apple,1` and `pear,2`. It is refused because it "begins with all" the bytes of the first, and so is every later file that begins with that row. Both remedies in the message, to replace the old file or to load only the later rows, lose a real row. A reused `today.csv` is refused too, and is then overwritten by the next night's. It showed on every run. It is a regression: 66e960da does the right thing.

## The promise

`--append` says that these rows are new, despite the resemblance. A file that is wholly equal to the first is accepted from the same spool.

## The cause

`beginnings` in internal/ledger/offer_known.go counts a file of few rows if it has left its path. In a spool, every file has.

## The fix

A file of few rows counts only if it is from its folder's last load, or another file has taken its path (`mayHaveBecome`). The refusal now names a way to load the whole file: from another folder.

## What it cost, and what is left

A new file that begins with all of last night's few rows is still refused, since a rotated log looks the same. A log of few rows that grows and is renamed after a later load of its folder, with nothing at its old path, is not seen.

## The test

`check/bugs/M2742_append_refuses_a_small_file_that_begins_alike.py`.
