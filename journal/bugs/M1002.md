# M1002: A failed file owes nothing if it is older than another machine's load of its path

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A review of the open bugs derived it from their common cause, and it showed on a real node at 571efa79.
Two machines loaded their own files from one path, with `--append`. The second's could not be read, and was older than the first's load. It owed nothing, a job gave 1 of 11, and a seal passed. An unread file counted as loaded if its ctime was before the beginning of a load of its path. It counts as loaded only by its `Fingerprint.Stamp`, or by its bytes.

## The fix

[A failed load is a debt of named files](../debts.md).

## The test

[The reproduction](../../check/bugs/M1002_older_file_at_a_loaded_path_owes_nothing.py) fails at 571efa79. `internal/ledger/debt_test.go` has the case too.
