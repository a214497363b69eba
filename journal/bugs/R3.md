# R3: An old node erases the fields that it does not know

Kind: lost data
Status: fixed

## How it showed, and its cause

A review of 571efa79 found it. It is [M1150](M1150.md), which has the cause, the fix and its cost.

## The test

The review's case only logged what a decoding and an encoding lose, and the fix is in the write, which it never reached. So it was not played itself.
`TestATableWithAnUnknownFieldIsReadAndNotWrittenBack` in `internal/ledger` makes that write, and passes.
