# M411: A surplus copy that cannot be deleted keeps a job that is too large waiting

Kind: crash or hang
Status: fixed

## How it showed, and its cause

An independent reader of [M301](M301.md) found it by reading. A job that does not fit waits while its site has surplus copies, since their space is about to come free. If every deletion of one fails, the job waited until its deadline, or for ever if it had none.

## The fix

Surplus counts as about to go only while repair gets somewhere: for ten minutes after it appeared, or after any copy or deletion last succeeded (`MayHaveSurplus` in `replica/trim.go`). After that the job is judged by the room that there is. Braid goes on trying to delete the copies.

## What it cost

A job that would fit only without such copies now fails after ten minutes, with the bytes that it needs, where it waited.

## The test

`TestAJobDoesNotWaitForEverForSurplusCopiesThatCannotBeDeleted`, with the real lead and scripted nodes, failed without the fix.

## Attempts to break it

An independent tester made surplus copies on four real nodes impossible to delete, and submitted a job whose output was too large. It was still open after twelve minutes.
That does not show the fix to be wrong, since the same job without surplus copies did not end in nine minutes either ([M491](M491.md), since fixed). So the fix has not been confirmed on real processes.
By reading, the tester also found [M562](M562.md), which is fixed.
A second tester only read it again, with M562's change, and saw no fault.
