# M531: A late retry undoes the cancel of a job that had already ended

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester found it on real processes behind a proxy, attacking [M343](M343.md). A retry hung and was interrupted, so the user cancelled the job, which had ended anyway. The retry then arrived, and the job replaced a table.
Such a cancel wrote nothing by which the retry could be turned back.

## The fix

A cancel that changes nothing is recorded as a call about its job, and a retry must know of the last such call.

## What it cost

A write for such a cancel, and a read and a write for a retry.

## The test

`TestARemovalOrRetryThatWasGivenUpUndoesNoLaterCommand` in `internal/node`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester delivered a held retry on real nodes after a cancel through another site, after a later `CREATE OR REPLACE` and after a `DROP TABLE`. The job stayed cancelled each time, and no table changed.
With no later command the held retry took effect, and so did a new retry after the cancel.
