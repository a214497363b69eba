# M680: A replacement whose notice reaches the ledger late fails a job that is submitted at about that time

Kind: broken promise (the job fails with a reason)
Status: fixed

## How it showed, and its cause

The tester who runs the recorded check found it in seeds 9330 and 9404, and repeated it. A site that was cut off, or whose ledger was slow, began a `braid load --replace`. A job pinned the old rows, heard of that load, started again and waited for it.
The replacement then took rows that the job had pinned, and was also the load that the job must not leave out ([M325](M325.md)). So such a job can only fail, and its error says to run `braid retry`. No answer is wrong.
A loader that is killed and repeated is enough to make a notice late. A replacement from well after the pin fails the job too if an idle command of that site from before the pin was also late. The bug failed 4 of 16 runs of [the recorded check](../independent-check.md).

## What was tried

Commit 1989ef00 gave such a job the new rows if the replacement seemed to have begun before the job's submission, and otherwise the rows that it had pinned. With it, the tester's scripts failed no job.
Another tester then attacked it on real processes, and got three answers that the promises forbid from jobs that had failed before: [M880](M880.md), [M882](M882.md) and [M883](M883.md). A failure with a reason is the lesser bug, so that rule was taken out.

A right rule must know on which side of the pin the very run that owed the replacement began. A site's times can show that a run surely began after the pin (`inquiry.precedes`), but they err the wrong way to show that it began before.
The ledger also merges the records of a site's late runs, and keeps no time of the first pin once the job has started again. That was too much to change safely in the last round.

A loader's notices still say whether it replaces, since [M630](M630.md) uses that.

## The fix

The job is no longer reported as running before its sites have answered, and it drops a provisional pin whole for any delayed notice. So it reads the replacement, whichever came first. See [provisional pins](../provisional-pins.md).

## The test

`TestAJobDropsAProvisionalPinWholeForADelayedNotice` in `internal/run/driver` has the reproduction's case, with the same expected rows. It fails when no pin is provisional.
`TestAJobReadsAReplacementThatACutOffSiteTellsOfLate` in `internal/node` plays it on real processes.

## Attempts to break the first fix

After the fix was undone, another tester ran both of the finder's scripts once. Of 24 jobs, 6 failed with this reason and 18 gave their pinned rows.
