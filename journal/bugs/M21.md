# M21: `store.Sound` calls a file sound that it could not read

Kind: lost data
Status: fixed

## How it showed, and its cause

Found while fixing [H10](H10.md). An error that was not the file's own, such as too many open files, passed for a sound copy.

## The fix

The call now fails. See [H10](H10.md).

## What it cost

Nothing.

## The test

`TestAFileThatCannotBeOpenedIsNotCalledSound`, in `internal/storage/store`, which was seen to fail without the fix.

## Attempts to break it

An independent reader read the caller that a removal relies on, `readAt`, which takes any error as no proof. No error was injected.
