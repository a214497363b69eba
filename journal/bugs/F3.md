# F3: A load that is refused for a sealed day holds no job on its other days

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md says that a load which "was refused with files that the table lacks" holds the jobs that need its date. A site loads its whole folder every hour. One straggler lands in yesterday's sealed folder, so the load is refused, and today's new files with it. A job on today then finishes short, without a warning, and today can be sealed. Every later hourly load is refused likewise. This is the ordinary use of seals.

`beginWith` (ledger/load.go:119) refuses without `noteRefusal`, while the loader takes any refusal as noted (load/load.go:220). By reading, so do `checkPaths`, `heal` and `refuseAppendToLost` (lines 84 to 111). `noteRefusal` also skips partitions without a date (ledger/setback.go:141), so under `--seal-by batch` a seal passes after a refusal. Note every refusal at one exit of `BeginLoad`.

Reproduced 3 of 3 times with F3_refusal_leaves_no_hold.py.

## The fix

A command is owed before any refusal can come, so a refusal that is not noted leaves the hold standing. `BeginLoad` notes every refusal at one exit, for partitions with or without a date, and only to narrow the hold to the files that the table lacks. See [the account of owed loads](../owed-loads.md).

## What it cost

See [the account of owed loads](../owed-loads.md).

## The test

`TestAFailedLoadOwesThePartitionsOfItsNewFilesAndNoOthers` in `cmd/braid`: "a straggler in a sealed day", "a refusal in a partition without a date". Each was seen to fail on the code before the fix.

## Attempts to break it

See [the account of owed loads](../owed-loads.md#attempts-to-break-it).
