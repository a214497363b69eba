# M410: A job with one reducer that only just fits can fail as "does not fit"

Kind: broken promise
Status: open

## How it showed, and its cause

The developer who fixed [B13](B13.md) found it in the simulator, on disks with a fifth less room than the largest job's peak. In 3 of 400 seeds a job failed among others, though it finishes alone on those disks in most or all of its runs.
Each has a stage that goes through one reducer, whose site must hold its own maps' files, every site's piece and the result at once. The job fails with the bytes that it needs, and nothing is lost.

- In 4000050118 the reducer's site had 15.90 MB for the job alone, and 15.89 MB once other jobs' outputs lay there. It may truly not fit any more.
- In 4000050216 the job failed alone too, in two runs of eight. In a run that was read, it filled three sites, and then fitted at the first on a later try. That seems to depend on which nodes its files fall on.
- In 4000050341 it failed alone in two runs of ten. In a run that was read, it fitted only after giving up two of its five sites. Among others, in the tries that were read, it gave up different ones.

So whether such a job fits is decided by the order of its tries, and braid makes only a few of all that there are.

## What was tried

Placing by room, which mended the other 13 such seeds. Letting that last try give up all sites but one mended none of the three, and nor did clearing a node for the reduce as is done for a combine. Both were left out.
Deleting the maps' files as soon as a site's piece is made would lower the peak, and has not been tried. It would make more jobs fit, but leave a like edge further out.

It was looked at again beside [M735](M735.md) and [M2110](M2110.md), in the hope of one rule for all three. They share only their message.
The first seed to fail is now 4000050315, where a job of two stages fills each of three sites in turn, and last fails in the maps of its second stage. No further fix was tried.
To promise that every job finishes which fits in some order, braid would have to search the orders, and each try means running the job.

## The test

`check/bugs/testdata/internal/sim/bug_M410_test.go`, which is expected to fail.
