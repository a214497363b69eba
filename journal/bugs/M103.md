# M103: A load that is refused for files which the table has can still hold jobs

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 9101 of the recorded check, at `f9d7ff7`. A copy of loaded files was offered in a new partition while the ledger was losing its leader. It was rightly refused, and yet held every job on the table.
The write that ends the command's announcement had failed, and the refusal went out all the same. The loader then reported its failure, which was judged by the files' names alone.

## The fix

If the ledger is out of reach for that write, the loader is told so in place of the refusal, and asks again.

## What it cost

Nothing.

## The test

`TestARefusalOfLoadedFilesIsNotGivenUntilItsCommandOwesNothing` in `internal/ledger`, seen to fail without the fix. In it the announcement also goes idle meanwhile, and a notice comes late.

## Attempts to break it

An independent reader had a copy of a loaded file refused on real processes, just as its site came back in reach with a node paused. That found [M261](M261.md). The loss of the ledger's leader within that one write was only read. Its test failed with the fix undone.
