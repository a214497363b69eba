# M2444: A copy of an attached file counts twice if it is written over an empty file and its original has changed

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fix for M2240 found it.

## How it showed

An attached folder has a log of 100 rows, and a backup of it that has only a header. The log is copied over the backup, and gains five rows before the next listing. A query counts 205 rows, of which 105 are distinct, with exit code 0 and no warning. It showed in every run. If the backup did not exist before, it is refused as a copy, which is the control. A copy over an existing file is also refused if its original has not changed.

## The promise

docs/attaching.md says that a new file is refused if its partition has about half of its rows, and that a file which has changed counts as it is now.

## The cause

`originalsAmong`, in `internal/ledger/attach_equal.go`, gives up if the copy is itself in `Rewritten`. So two files that have both changed in place are compared only for equal bytes.

## The fix

A listing compares each rewritten file with its own last version. If that had no rows, or the file now has over 30 other rows, it was overwritten. Such a file is compared with the rewritten ones that have kept their rows.

## What it cost

Nothing more is read or stored. Two files that are both overwritten with new rows are still compared only for equal bytes, as two new files are.

## The test

The story `copyOverAnotherFile` in `internal/run/attach/strict_test.go`, and the script in `check/bugs`.
