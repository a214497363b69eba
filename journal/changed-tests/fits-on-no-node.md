# Jobs that fit on no node are measured, not listed by seed

**The test:** `TestJobsThatEachFitAloneAllFinish` in `internal/sim/fit_test.go`. Its seeds, margins, workload and limits are unchanged, and so is its second range's excuse. No decider changed.

## How it showed

Of its 1,410 seeds, only 4000050181 failed, at a margin of 1.25. Bisecting gave 9a7e1392, in which a lead sends a few more reports.
A tight seed draws each job after the one before it has run alone, from the generator that those runs also use. So a change in the messages changes the later jobs and the disks.

| Commit | The first stage of `job4` | Free on each node of site c |
|---|---|---|
| 59d9dafe | can be cut, with rows of 30 kB | 5,671,518 |
| 9ddfb81f | one reducer, with rows of 30 kB | 5,309,425 |
| 9a7e1392 | one reducer, with rows of 80 kB | 5,435,487 |

In the last, the maps of site c's own table write 5,602,700 bytes, which must meet on one node. No node there has so much free before any job is submitted.
The job also fails alone on those disks, from every site and under both placements. It does not fit alone, so the promise does not cover it, and docs/operators.md states the limit.

## Why the test was wrong

It already excused this case: "a site's own rows of a stage with one reducer are more than any node there has free" ([second-sched](second-sched.md)).
But it named the case by two seeds, 4000050097 and 4000050160, and a seed's jobs do not stay the same. All jobs of both now finish, so their excuse could only have hidden a bug.

## Its twin

The list is gone. In the first range a job is excused only if every run alone fails as "does not fit", as before, and each of those runs also shows the case in bytes:
the files that a site mapped from its own tables for a stage with one reducer add up to more than any node there had free before the job began.
Any seed of that range can now be excused, but only for that measured reason. At this commit 4000050181 is the only one.

To check that this is not the wide excuse that an earlier reader refused, clearing a node and cutting finer were both turned off, and 770 seeds from 4000050090 were played at 1.25.
Thirteen failed. The wide excuse let off ten of them and the measured one four. The test's own range still catches that break, at 4000050243.

## What was not done

- Undoing the reports of 9a7e1392 would only draw another job.
- A combine in several passes might let this job fit, since its rows merge. That would lift a documented limit, and was not tried.
- Tests that name tight seeds drift in the same way. With both mends turned off, `TestANodeIsClearedForTheCombineOfAStageWithOneReducer` still passed, and only one of the five seeds of
  `TestAJobIsCutFinerBeforeItIsSaidNotToFit` failed. Drawing the jobs from a generator of their own would keep a seed's jobs fixed, but changes every tight seed's workload.

## An independent reader's verdict (a model's)

Not as strict: 170 seeds could be excused in place of two, by the tested system's own bytes. As that reader asked, the test now logs each excuse and allows two in the first range.
The reader also found M931's reproduction weaker, since it now accepts either result. A seed that still shows that bug has not been looked for.
The new draw in `TestSlices` shifts that test's runs.
