# M121: A member that has lost a name's record, or a table's, has the output deleted everywhere

Kind: lost data
Status: fixed

## How it showed, and its cause

Found by the [audit of deletions](deletions.md), as a sibling of [C8](C8.md). The keeper reads from one member that an output no longer has its name, or is no table any more. The write that dropped it guarded neither record, so every sound member obeyed.

## The fix

That write now guards the name's record (`DropSuperseded`), or the table's. A rename notes the table's new key under `renamed/<job>`, so that the drop knows which record to guard. Sound members then refuse it.

## What it cost

One or two more reads for each such drop, and a new prefix of keys. A table that an earlier release renamed has no note, and gains the guard only when it is next replaced or renamed.

## The test

`TestAMemberThatHasLostANameCannotHaveItsOutputDeleted` and `TestAMemberThatHasLostATablesRecordCannotHaveItsRowsDeleted`, in `internal/ledger`. Both were seen to fail without the fix.

## Attempts to break it

An independent reader renamed a made table on two real sites, made another under its old name, gave an output's name to a newer job, and then dropped the renamed table. Just the two outputs that had lost their names were deleted. No member was made to lose a record.
