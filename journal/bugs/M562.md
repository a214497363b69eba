# M562: Any repair keeps a job waiting for a surplus copy that cannot be deleted

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester who attacked [M411](M411.md) found it by reading. Every successful copy began that fix's ten minutes again. At a site that repairs some file every few minutes, a job that is too large would wait for ever for a copy whose deletion keeps failing.

## The fix

Deletions wait behind copies, so a copy still counts as progress, but only while some surplus file has had no failure yet (`tried` in `replica/repair.go`).

## What it cost

If every surplus file has had a failure, and ten minutes of copies then keep them from another try, a job that would fit only without them fails.

## The test

`TestRepairOfOtherFilesGivesNoHopeForASurplusCopyThatCannotBeDeleted` failed without the fix. It was not tried on real processes.

## Attempts to break it

An independent tester only read the fix, and saw no fault in it. It has still not been tried on real processes.
