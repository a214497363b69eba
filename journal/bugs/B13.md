# B13: Jobs fail as "does not fit" though their site has room, far more often since the new shuffle

Kind: broken promise
Status: fixed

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

**Mended for the combine of a stage that goes through one reducer,** such as a recursion, a PIVOT or an ordered `string_agg`. It has one group, so each site's rows must meet on one node, and the job's own map files lay on every node.
When such a combine is refused with the site to itself, the lead now deletes the job's scratch there once, and maps again on every node but the roomiest (`lead/schedule/clear.go`). That costs the site's maps once more.
`TestANodeIsClearedForTheCombineOfAStageWithOneReducer` plays five seeds that fail without it: both that were reported at twice the peak, 4000050369, 4000050506 and 4007200802.
On four real nodes with 136 MB free each, an ordered `string_agg` of 64 MB failed 3 of 4 times without it and finished 3 of 3 times with it. With 115 MB free it still fails, after 22 s.

**Some of the seeds' jobs do not fit alone.** In 4000050097, 4000050160, 4000050539 and 4000050732, a site's own rows of a one-group stage are more than any node there had free before the first job began.
The test sizes the disks by a site's peak, not a node's. The reproduction now runs a failed job alone on the same disks ([the change](../changed-tests/second-sched.md)).

**Those left the cause, that placement did not know the sites' free space.** A job gives up at most half of the sites, in the order in which it happens to fill them, and the rest may be the small ones.
Of about 2,000 seeds from 4000050000 at 1.25 times the peak, 10 have a job that fits in no run alone, one showed [M193](M193.md), and none fails in this way. Of 700 with no margin, two fail though their jobs finish alone: 4000050284, which has a one-group stage, and 4000050683, which has two leads.
With seven stages in ten made one-group, 4 of 1,900 failed at 1.25 times: two fit alone, one does not, and one was not examined. Letting such a job give up all sites but one mended one of those two, and made the other fail three minutes later.
It was left out, since each try evicts every other job at a site.

## The fix

A lead now tells a job's driver its room whenever it deletes that job's scratch. A job that would otherwise fail begins once more, and then each site reduces a share of the groups, and maps a share of their parts, in proportion to its room (`job/route/room.go`).
That start also serves a job that two leads or a returning node had disturbed, which had not counted as a reason to begin again. A stage is also cut finer when a site is wholly full, and not only when its free space is scattered, since smaller bands let pieces leave sooner.

The four seeds of the reproduction that failed with no margin now pass. On disks with a fifth less room than the peak, 16 of 400 seeds had a job that failed though it finishes alone in some run, and 3 still have: [M410](M410.md).

## What it cost

A job that does not fit begins again up to four times before it fails, and each time may evict other jobs. A job that is placed by room ignores the links' speeds when it chooses reducers. Jobs that fit are placed as before.
The room goes in a field that reports already had, so the protocol is unchanged.

## The test

`TestAJobIsPlacedByRoomBeforeItIsSaidNotToFit` builds a cluster on which only this fix lets a job finish, `TestJobsThatOnceDidNotFitFinish` plays those four seeds, which all failed without it, and the transcript `job/testdata/full-disks` tells the last try.
The reproduction is now `TestJobsThatEachFitAloneAllFinish`, which `make reproduce` plays ([the change](../changed-tests/third-fit.md)).

## Attempts to break the first mend

With the finer cut undone, three of its test's five seeds fail. The seeds above were all played with it, and every job in them ended.

## Attempts to break the second mend

**It could hang a job,** if a map crashed on every node but the cleared one: [M300](M300.md), now fixed. After that, 400 random cases were run with the real lead and two to five scripted nodes, with up to two crashes,
and a node that restarted, died or filled up within a second of the clearing. In 172 a node was cleared. Every job combined or was told that it lacks space, and none hung. No real processes were used.

The rest was only read. It deletes through the same call as an eviction, which takes only the job's own unsynced files, so no last copy of a table or an output. It happens once for a job under one lead,
and only while no other job has scratch or a task at the site. A task beside the slots may still put a small job's map on the cleared node, which can waste the clearing.

## Attempts to break it

An independent tester ran three aggregations at once on four real nodes at three sites, with 45 to 150 MB free on each, evenly and unevenly. All 15 jobs finished with the right answer, and on a single node one that was too large failed as such within 40 s.
With 30 MB free on each of the four, one job alone neither finished nor failed in three and a half minutes, and at times said that the disks were full; the previous release did the same (probably [M491](M491.md), since fixed).

## A cleared node that is not empty

At dae8b4d8, seed 4000051184 with no margin failed `TestJobsThatEachFitAloneAllFinish`. It failed with [the small jobs' new order](../first-bytes.md) undone too; the commit that had shifted its world was not sought.
A combine needed 5,042,100 bytes. The cleared node had room for 5,054,766, but held 60,600 of the job's own, probably a file that it had carried as a gateway. The two other nodes had room as well, and a job cleared only one.
It now tries up to three in turn. A job that fits on none may so map twice more at that site before it fails.
