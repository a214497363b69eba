# M1001: The next night's `today.csv` makes good a failed `--append`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A review of the open bugs derived it from their common cause, and it showed on a real node at 571efa79.
A `today.csv` was loaded with `--append` each night. One night failed, and the next overwrote the file. A job gave 101 of 111, with no warning. The same command with a file at the same path counted as the repeat, although the flag says that other bytes are new rows.

## The fix

[A failed load is a debt of named files](../debts.md).

## The test

[The reproduction](../../check/bugs/M1001_next_nights_file_makes_good_a_failed_append.py) fails at 571efa79. `internal/ledger/debt_test.go` has the case too.
