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
