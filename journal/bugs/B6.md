# B6: A job that reads an output or a made table fails after one site's disks are wiped, and gives a wrong remedy

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: independent-check.md (seeds 1828 and 1841, "Open"). The judge has excused such failures under a disk's destruction since the first list of promises (promises 19b and 20; check/judge.py:322 and :325).
The brief's third promise is that output survives any one site's loss. A site comes back empty, and the repair has not reached a part yet. A job that reads it fails with "every copy of split … is gone; load its
files again", though `braid get` reads the other copy. On slow links the window is the whole repair, which may be days, and `braid retry` chooses the same site again.
The cause is that a part is read at its first site that is not dark (internal/ledger/reading.go:57), and `GiveUp` (internal/decide/job/watch/wait.go:28) takes a lost part for lost input.
When an output's part is missing, start again with that site avoided for that part, and fail only if every holder lacks it. Then delete both excuses from the judge.
Reproduced 3 of 3 times with B6_reader_fails_after_a_wipe.py.

## The fix

A missing part of an output no longer fails a job. When a job has waited for one, or for a dark site at which it reads, its driver asks every site of the output which
parts it has now (`driver/reread.go`). If all can be had, `Ledger.Reread` begins a new attempt that reads each part where it is, and carries the job's other pins over in the same write.
The job fails only if three looks in a row find the part at no site, with no node down, and the error then says to make the output again.

## What it cost

The job waits 10 s, or as long as it had run, and then redoes its work. While a holder is dark or has a node down, a job whose part is nowhere else waits until its deadline.
A pin's `Reading` has a list of exceptions, and a job counts its rereads (disk format 4).

## The test

`TestAJobFailsWithTheRightRemedyOnlyWhenNoSiteHasAPart` and the reproduction fail without the fix. `TestEachPartIsReadAtASiteThatHasItAndIfPossibleStays`,
`TestAPartIsGoneOnlyIfEverySiteIsKnownToLackIt` and `TestAJobThatReadsAnOutputElsewhereKeepsItsOtherPins` guard the new parts.

## Attempts to break it

An independent reader cut off both sites of a made table while a job joined it, under two names, to a loaded table. While the job waited, the loaded rows were replaced and the made table
was dropped. When one site returned, the job started again once and gave the answer for the rows that it had pinned. A site that can be dialled but cannot dial did break the fix: that is [M70](M70.md), now fixed.
