# M123: A program whose job is never recorded stays in the ledger for ever

Kind: broken promise
Status: fixed

## How it showed, and its cause

Admitted in [tidying.md](../tidying.md). A program of up to 4 MiB is stored before its job, and nothing proves that a submission has died. So each one that was refused or broken off in between took up the ledger's quota for good.

## The fix

The write that records a job demands that its program is still there, and the submission otherwise stores it again. So no proof is needed, and the keeper deletes a program that has had no job for ten minutes (`ledger/program.go`).

## What it cost

One guard for each 32 KB of a program, and one more listing of keys a minute.

## The test

`TestAProgramWithoutAJobIsDeletedAndNoJobIsRecordedWithoutItsProgram`, in `internal/ledger`, which was seen to fail without the guards.

## Attempts to break it

An independent reader found [M241](M241.md), and gave the keeper's timer a test, `TestAProgramGoesOnlyOnceItHasLongHadNoJob`. By reading, the timer can cost no job its program whatever it does:
each of the two writes guards what the other changes, and a submission that loses stores the program again, up to twenty times.
