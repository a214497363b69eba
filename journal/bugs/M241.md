# M241: The write that deletes a forgotten job's program is tried for ever

Kind: crash or hang
Status: fixed

## How it showed, and its cause

Found in an attempt to break [M123](M123.md). A repeated submission stores its program before it finds that its job has been forgotten. The write that deletes such a program demanded that none of the job's keys exist,
among them the mark of a forgotten job. So it failed and was sent again without pause, until its time ran out. `Tidy` usually clears such a program first, so the keeper got there only while `Tidy` kept failing for another reason.

## The fix

The write guards only the three keys under which a job's record can be (`ledger/program.go`).

## What it cost

Nothing.

## The test

`TestAProgramThatIsStoredAgainForAForgottenJobIsDeleted`, in `internal/ledger`, which was seen to fail without the fix.

## Attempts to break it

An independent reader read the write against the submission's, and saw its test fail with the fix undone. A forgotten job cannot be recorded again, so its mark needs no guard.
