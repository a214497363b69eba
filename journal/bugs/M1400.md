# M1400: A listing that began before a repeated `braid attach` undoes it

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 13011 of the recorded check failed `work_goes_on`. All its answers were right. A job's listing had read a new file. The client then deleted that file and repeated `braid attach`.
That command found the folder equal to the last recorded listing, so it wrote nothing. The older listing was recorded 5 ms later, with the file. The next one saw rows lost, and jobs waited for another `braid attach`.

## What was tried

The fix is to record every listing that a user asks for (`isNew` in `attach/list.go`), so that the older one gets `ErrChanged`.
Such a listing adds no load and removes none, and only those make a repeated request look outdated.
With the race widened by a sleep, that line released 4 of 4 tables, and the package's tests pass with it ([the trials](../independent-check.md#seed-13011-an-older-listing-undoes-braid-attach)).

## The test

`TestAnOlderListingDoesNotUndoARepeatedAttach` in `run/attach` fails without the fix.
