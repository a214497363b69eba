# M913: A container's load makes good another's failed file of the same name in a different folder

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M800](M800.md) found it. Two containers each loaded `logs` from their own scratch space, one with `logs/dock1/day=D/a.csv` and the other with `logs/dock2/day=D/a.csv`.
The first failed, the second succeeded, and a seal passed without the first's rows. `Landmarks` has a file's name and partition, but not the other folders on the way, so this is a wider form of [M871](M871.md).
c0ecb245 gave the same answer. Between the fixes of [M630](M630.md) and M800 the day stayed owed.

## What was tried

No fix was tried, since it was found after the round's last fixes. The landmarks should be paths below the command's own.

## The test

[The reproduction](../../check/bugs/M913_namesake_in_another_folder_makes_good_a_failure.py) was expected to fail.

## How it was closed

[A failed load is a debt of named files](../debts.md), each with its real path. The reproduction passes, and `TestWhatASuccessPays` in `internal/ledger/debt_test.go` has the case.
