# B13: Jobs fail as "does not fit" though their site has room, far more often since the new shuffle

Kind: broken promise
Status: open

## How it showed, and its cause

As reported at 99beb76.

Source: journal/scratch.md ("Still wrong") and the closing note of issue 15, which gave 0 of 3,000 seeds at twice a job's peak, and 1 of 3,000 at 1.25 times. docs/operators.md says "Any number of jobs that each fit alone will finish".
At 99beb76, **2 of 1,721 fail at twice the peak** (4000060080 and 4000060568), and **21 of 1,164 at 1.25 times.** It came with the new shuffle: the same 500 seeds gave 1 failure before `e4630f0`, and 17 at `ed8092a`.
In the one trace that I read, a combine needs its whole band on one node, which has 5.4 MB free while the site has 20. The job may not fit alone on those disks either, since the test measures its peak for each site.
On real disks a band is small, so this matters only when nodes are nearly full. When a combine is refused for space, cut the stage finer before giving up. The journal's own seed, 4000050961, now passes.
Reproduced 2 of 2 times with go/internal/sim/bug_B13_test.go.

## What was tried

**Mended for every stage that can be cut.** When a site has room but no one node has enough for the job's next file, the driver cuts the job's stages 8 and then 64 times finer, in groups and in bands, before it gives up
(`finerMayFit` in `job/watch/disk.go`, `Router.Refine`). `TestAJobIsCutFinerBeforeItIsSaidNotToFit` plays five seeds that failed before. It costs a job that does not fit up to two more starts.
A first version did the same when a part of the output was refused. Jobs whose output has no end then filled the disks slowly while others waited, and 6 of 500 seeds did not end in time, so the output's reduces are left as they were.

**Still open for a stage that goes through one reducer,** such as a recursion or a PIVOT. It has one group, so each site's rows must meet on one node. All three of the 500 seeds from 4000050000 that still fail at 1.25 times the peak have such a stage, and so
do the two that were reported at twice the peak. Each of those five jobs was run again alone on the same disks. Three failed again, so they do not fit alone, and the test's premise is wrong for them.
Two finished (4000050369, and 4000060568 at twice the peak), because their maps or their reducer happened to lie better. Trying the reducer at every site, and not at half of them, did not mend the first and was taken out.
What is left to try is a combine in two levels, and a placement that knows each node's free space. The job fails with the bytes that it needs on one node, and nothing is lost.
