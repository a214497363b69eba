# M390: A success makes good an earlier command that was still searching, and has met a newer file

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M319](M319.md) found it by reading, and showed it on the ledger in one process. A loader is slow or paused in its search for files. A second one loads the same folder with success.
A new file then arrives, and the first meets it and fails, or is killed, before it has opened a load. Nothing was owed, so a job would finish without the file.

Commands were ordered by their beginnings, though what a command has seen depends on when its search ended. And once an announcement had been ended for its loader, by a repeat or by expiry, all that loader's later notices were ignored.
A failure also took over the debt of any that had begun before its load was opened, though it might not have seen that one's files.

## The fix

A loader asks for the time again after its search, and its debt counts from then. A success makes good only the searches that had ended before its own began.
An announcement that is ended while its loader is still searching leaves a time as its proof, and a notice of a search that ended later counts again (`txn.dismiss`).
One failure takes over from another only if the table's versions show that it came later, or if both have the same files.

## What it cost

Each load makes one more call to a node of its own site. The protocol gains `LoadCommand.search_ended`. The ledger gains a field in an open load's record, and the key `gone/<load>/search`; older records are read as they were.
If two commands search one folder at once and one fails, jobs wait until its files have been loaded or the command is repeated, whichever began first.
Tries that fail with different files while their site is cut off stay separate failures. One repeat still makes them all good.

## The test

`TestASuccessMakesGoodOnlyTheCommandsWhoseSearchHadEnded` and `TestAFailureDoesNotTakeOverFromOneThatOverlappedIt` in `internal/ledger`, both seen to fail with the fix undone.
`TestTheLateNoticesOfACommandThatWasMadeGoodOweNothing` guards the other direction.

## Attempts to break it

An independent tester stalled a real loader in its search while a second loaded the folder, and then added a bad file, which the first met. A job waited until the command was repeated, also with one node's clock three hours ahead.
In four rounds of ten overlapping loaders, about half of them killed, one last repeat released the job with the right sum.
