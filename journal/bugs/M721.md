# M721: A job that starts again fails for a replacement that a late site began before it had told of its loads

Kind: broken promise (the job fails with a reason)
Status: fixed

## How it showed, and its cause

The engineer who fixed [M581](M581.md) found it as the remainder of that fix, in one process. A site replaces or reloads pinned rows after the pin, but before its delayed notices have reached the ledger, or while another of its loads that may have files of that partition is open or has failed.
The job fails, though that load may have nothing to do with the late one. No answer is wrong.

## What was tried

M581's fix compares a load with the commands that the ledger knows of at its commit. A notice that comes later cannot be compared so, and often leaves no trace, since the table has its files by then.
We considered comparing the two commands' partitions afterwards. But a notice from before the search names none, and a wrong guess gives a short answer, so the job still fails.

## The fix

That of [M680](M680.md). The job finishes on the newer version, with both the late load and the replacement.

## The test

`TestAJobDropsAProvisionalPinWholeForADelayedNotice` in `internal/run/driver` has the reproduction's case. That expected the first pin's rows, of which nobody is told any more.
