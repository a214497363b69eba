# M550: Nested nanoseconds in a later attached file fail jobs, and the error offers only to drop them

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M351](M351.md) found it. An attached JSON lines file had microseconds in a nested field, and a later one had nanoseconds. The previous release read both. Since that fix the table's jobs fail, and the only remedy that the error named was a flag which cuts the digits off.

## The fix

The error now also says how to keep them: attach the files anew with `TIMESTAMP_NS` as that field's type.
The refusal itself stays, as a cost of M351 that docs/files.md states. The ledger has no bounds of the nested times that a table already holds, so it cannot tell this table from one with 9999-12-31, which the widening would make unreadable.

## What it cost

Nothing beyond M351's cost: such a table's jobs fail until an operator has attached it again.

## The test

`TestNestedNanosecondsAfterMicrosecondsAreRefusedWithARemedyThatKeepsThem` in `internal/run/attach`, which follows the remedy and reads all nine digits. It failed without the fix.

## Attempts to break it

An independent tester attached nested microseconds and then nanoseconds on a real node, and got the new advice. After following it, with a detach and an attach, both values were read with all their digits.
