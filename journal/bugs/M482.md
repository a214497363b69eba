# M482: Rows that are replaced again after a revert are forgotten once they are let go

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester found it on real processes, attacking [M336](M336.md). A job read some rows, which were replaced, brought back and replaced again. After a drain its repeat exited with 0.
The removal was noted as of rows that had been there only since the revert.

## The fix

It goes by the version in which their load first came.

## What it cost

Nothing.

## The test

The last step of `TestAReplacementIsRememberedOnceItsOldRowsAreLetGo` in `internal/ledger`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester played eight orders of up to five replacements and reverts on real nodes, with a job after each step, and then drained the site. Of the 34 repeats, just those whose rows were still the table's exited with 0.
