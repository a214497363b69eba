# M3021: A late file during a drain makes the folder's rerun count twice

Kind: wrong answer
Status: fixed

## Who found it, and how it showed

The tester who tried to break the fix of [M2840](M2840.md). A draining site's late file was loaded at the heir before the rows had moved. Spark then wrote the folder again, the refusal advised `--replace`, and the inherited rows counted twice.

## The cause

That fix guessed that a folder from which the heir had loaded before the move was its own, and only had the same path.

## The fix

A load records whether its folder held a file that only another site had loaded (`Load.SharesFolder`). Such a load never makes the folder the heir's own.

## What it cost

One stored flag. Loads of earlier releases lack it, and are still judged by their time.

## The test

`TestALateFileDoesNotMakeAnInheritedFolderTheHeirsOwn` in `ledger`, and the script of this id in `check/bugs`, which failed without the fix.
