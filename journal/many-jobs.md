# Thousands of jobs that wait

**Conclusion.** A verdict is made from a table's *outline*, which another batch in a partition leaves equal. Jobs sleep, and one watcher wakes them when an outline or a site differs.
Released jobs are pinned and planned a few at a time, in their order.

All figures are single runs of the scripts in `bench/cliffs`, on four cores. The machine's load average went from 20 to 250 meanwhile, so CPU seconds hold better than rates.

## Waiting

Each job read its tables twice a second, and judged them again at every version: a calendar of its own, and a call of the planner.

| `waiting.py 200`; a load's cost is beyond that of an idle cluster | Before | After | Again, beside a second cluster |
|---|---|---|---|
| Cores while they only wait | 0.38 | 0.16 | 0.15 |
| A load into a partition that the site has, CPU s | 12.4 | 0.17 | 0.62, of which the load alone takes 0.24 |
| A load into a new partition, the mean of five | 12.7 | 2.1 | 3.4 |
| Another small job after either, s | 2.8 and 3.8 | 0.5 and 0.6 | 0.8 and 0.6 |

The first two columns take 0.16 cores for idle.

| Option | Why not, or why |
|---|---|
| Key a verdict by the partitions that the filter reaches | It is not safe. Any partition can change the table's rhythm, a site's first date, or whether a site has gone on. |
| Judge at leisure when a change seems not to concern a job | It only defers the work, and needs a guess. |
| **Judge a reduced copy of the table, and compare the copies** | Equal arguments give an equal verdict, whatever the rules become. |

Only the last was built. It took four things.

- **The outline** has the head, the seals and the typical loads ([many-loads.md](many-loads.md)). Two rules look for a *later* load. Dropped rows that were loaded again are settled before the table is reduced,
  and a table whose retention was lengthened never equals itself, and so is judged at each version.
- **The planner is asked without statistics.** They changed with every load, and cannot change which rows matter. A job keeps its answers by a hash of each question.
- **Only the awaited loads are asked about.** Later open loads could never hold the job, but each cost a plan.
- **The sites' states are read through a copy,** which is compared later. Before, a site could change and change back in mid-verdict.

A job starts only by a look of its own, and looks every five minutes in any case. Jobs on attached tables, those that keep an earlier pin, and those that give a late site a few more seconds still look twice a second.
`TestAKeptVerdictAndASleepingJobAgreeWithAFreshJudgement` compares them with verdicts on all loads, on random histories with restores.

**A wrong guess:** that a new hour would never need the planner, since the candidates already have the hours to come. But the planner still ran for some of the five. The likely cause is that their oldest end moves with the newest day.

## Starting a job on a later night

| `nights.py 1 30`: 2,000 partitions a night | Night 1: median, first job | Night 30 | CPU s a job, on each |
|---|---|---|---|
| Before, beside a second cluster | not run | 3.6, 4.5 s | 3.45 on night 30 |
| Names are read once for each outline | 0.55, 0.74 s | 1.25, 2.25 s | 0.40, 1.81 |
| That, and whole loads are skipped | 0.46, 0.69 s | 0.50, 1.29 s | 0.41, 0.49 |

There were two causes. Every job read all partitions' names as dates, and the driver and each site described every partition to the planner in order to skip it. Reading the names needs no clock, so it is now done once for each outline,
and a load of many partitions is first judged by its own bounds. **The first job after a new partition or a seal still reads all names,** at 9 µs each. To end that, `period.ColumnsOf` would have to take names one by one.

With 24 partitions a night there was nothing to see: 0.44, 0.46 and 0.44 s on nights 1, 30 and 90, before any change.

## A backlog

The review of scale released 7,264 jobs at 571efa79, on three cores, and none ended in 155 s. That size was not run again before the change. With 200 jobs, the first ended in 2.3 s, and 26 ended a second.

| Step | Jobs | The first submitted ends | Jobs a second | Cores while they wait |
|---|---|---|---|---|
| 32 looks and 4 plans at once; all are pinned at once | 7,000 | 2.9 s | 23, then 37, falling to 19; 26 in all | 0.30 |
| 16 looks at once; a busier machine from here on | 10,000 | 5.4 s | 14 to 15; stopped after 45 s | 0.37 |
| Pins wait for plans; waiting jobs are parked; the short way for small jobs has landed too | 10,000 | 6.7 s | 11 to 17; stopped after 133 s | 0.21 |
| An unread output is found by its mark; the slicer has landed too | 7,000 | 5.1 s | 11, then 14; stopped after 44 s | 0.44 |

An idle cluster takes 0.16 of those cores. In the third run a quarter of the lead's time went to decoding all open jobs whenever a surplus copy was dropped.
In the fourth, the slicer read all open jobs while they waited. Just before it 200 jobs ran at 17.4 a second, and just after it the old binary ran them at 17.5, against its 26 an hour earlier.
So the machine explains much of the fall, but not all: **the last code has not been shown to meet 3 s,** or run to the end of a large backlog. The third run's 0.21 is from before the jobs' first looks after five minutes.

A turn ends after a second, so a job that is stuck holds up nobody, and there is no state in which the backlog stands still. Serving running jobs first at the planner was not needed once only four others could be ahead of them.

**What it costs.** Beyond some 512 released jobs of one user and priority, a job is pinned when its turn comes, and so may read rows that were loaded since the seal. A small one among them overtakes only once it is planned.
A job that is woken behind such a backlog, even by its deadline, waits for its turn to look. A job that has just been submitted never waits here.
