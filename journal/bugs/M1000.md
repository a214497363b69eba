# M1000: The next hour's load of a spool makes good a failed one

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A review of the open bugs derived it from their common cause, and it showed on a real node at 571efa79.
An hourly load of a spool failed. The spool was emptied, and the next hour's same command succeeded. A job gave 101 of 111, with no warning. A repeat had only to search the same folder and find some file of the partition.

## The fix

[A failed load is a debt of named files](../debts.md).

## The test

[The reproduction](../../check/bugs/M1000_next_hours_spool_makes_good_a_failure.py) fails at 571efa79. `internal/ledger/debt_test.go` has the case too.
