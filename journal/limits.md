# Ending a runaway

**Now:** each limit is enforced by whoever can see it. A node measures a task's files from outside, and stops it at half of the
node's room. A lead counts scratch and running time, and the driver counts output. Running time is a count that all sites share
as they would a Lamport clock. A job that only burns time is named by the doctor after 15 s, and ended after six hours.
[docs/limits.md](../docs/configuration.md#limits-on-jobs) is the manual. On a quiet machine `bench/run bad-night` takes 0.99, 1.02 and **1.51**
times as long as the plain night on three seeds, against a target of 1.25. [That took two changes](#on-a-quiet-machine), neither of which gains alone.

Outside that section, all figures are single runs on four cores of a shared, overloaded machine.

## The problem

An exploding join wrote until its disk was full. The task then failed as "disk full", which is the node's fault, so it was tried on
the next node, for ever. An endless recursion ran until someone cancelled it, and the doctor said that all was well.

## What a task may write

| Option | Why not, or why |
|---|---|
| DuckDB's `max_temp_directory_size`, and counters in braid's writers | There are four writers (DuckDB's spill and Parquet, the sorter, the lanes), and the next one would be forgotten |
| `RLIMIT_FSIZE` | It bounds one file, and DuckDB spills into many |
| Sum the task's folders from the parent (**kept**, `6e6a267`) | It sees every writer, and works on a child that no longer answers |

Only the last was built. It looks again as soon as a writer of 2 GiB a second could have used up what is left: after 20 ms at the
soonest, and once a second on a large disk. On disks of 400 MB, with a limit of 190 MB, an exploding join was stopped at 190 MB
and a flooding mapper at 194 MB; no disk had less than 48% free.

The default is half of what would be free if no job ran. Half of what *is* free would make a good job fail because of its
neighbours. A share of the disk's *size* never trips on a disk that is mostly input. A multiple of the task's input would
fail a right join or `range()`. The floor of 64 MiB is for a disk that something else has filled: a job must wait that out.

Two tasks that each take half would still fill the disk, and an exploding join has a task in every slot. Failing the job for
their sum would also fail a right job on a node with many slots. So all but the largest give way and run again later.

## Running time

| Option | What goes wrong |
|---|---|
| The clock, from submission | A dark site or a slow link fails a right job |
| Slot-seconds | No default suits both 6 slots and 8,000 |
| The clock while any task runs | A job with one slot of 8,000 is waiting, yet is charged in full |
| That, times the share it has of the slots it could use (**kept**) | |

Keeping the count in the ledger would cost a write for each job every few seconds. Keeping it in the driver loses it at each
takeover, and summing the leads' counts charges seven sites' minute as seven minutes. Taking the highest, and telling it back to
all, has neither fault. A job of under 5 s sends nothing for it. In a cluster of one site the lead is the driver too, so there
the count is saved with the job's memo ([M184](bugs/M184.md)).

The simulator checks that no count passes the attempt's age. Seed 188 of `TestRunaways` broke that by a few milliseconds: a lead
took the driver's count, and then added the whole time since its last decision (`921649e`).

## What else the bad jobs found

- **A job that never ended after a takeover** (`a54864e`; 2 seeds of 2,000). It had nothing to do with limits. A later stage's
  transfers filled the links' budget while they waited for a lost part, and the exception that lets that part be remade applied only
  to a stage which this driver had itself seen finish.
- **A looping mapper starved its node.** Each command had a session of its own, and Linux's autogroup shares processors by session.
  So one command weighed as much as all the lab's nodes together. With only that mistake in the night (at `057983f`), two good jobs were
  unfinished after 180 s with a session, and all had ended by 54 s with only a process group (`071de40`). A command that calls `setsid`
  itself still gains that way, unless the node runs under a cgroup's CPU controller.
- **A bad job behind another was neither ended nor named,** as it never got a slot. So the doctor names those that wait behind a stall.

## The bad night

`bench/run bad-night --seed 7 --most-nodes 2 --scale X --bad KINDS`: 14 slots, 14 nodes and the lab on four cores.

| Commit | Scale | Last good job, with no mistake | With a sleeping mapper | With all ten |
|---|---|---|---|---|
| `057983f` | 0.05 | 36 s | | 70 s |
| just before `3c60964` landed | 0.05 | 37 s | 48 s | 65 s |
| the same | 0.02 | 33 s | 36 s | |
| `4b0ff25` | 0.02 | 36 s | | 55 s |

Each time all 200 were right and no node died. Of the ten mistakes, two now finish, four failed with a reason, and four were named.
Here a hog on a slot that nobody wants still takes a processor that somebody does, since there are 3.5 slots to a core.

At scale 1, with all 35 nodes on disks of 1.2 GB and only the job that is too large, the 200 passed under the default limits, and
that job failed as one that does not fit. At small scales it has too few batches, and meets the spill limit first.

**Wrong guesses.** I expected the lowest CPU priority for tasks that have been paused to close much of the gap. It gave 64 s against
65 s (`fc909b4`, removed in `4af3bb5`). I then blamed the 2 s that a stalled job's duplicate tasks may keep a free slot. Without
those, the night with a sleeping mapper took 37 s against 38 s, so that was not committed. Small jobs took about 7 s beside that
mapper and 3 s without, which I have not explained; but a later plain night had them at 13 s, so the machine may be the cause.

### On a quiet machine

`bench/run bad-night --seed N`, in turns with `--bad none`, at scale 1 on 32 processors that ran nothing else. The figure is `last_good_s`.
In all twelve bad nights the 200 good jobs were right, no node died, and each mistake ended or was named.

| A job of negative priority… | Commit | Seeds | Plain night, s | Bad night, s | Ratios |
|---|---|---|---|---|---|
| is like any other | `b02c717` | 71500 to 71502 | 49.2, 39.8, 34.5 | 73.1, 51.9, 46.8 | 1.49, 1.30, 1.36 |
| has the lowest CPU priority | as `fb3df70` | 71510 to 71512 | 39.2, 35.0, 34.5 | 56.1, 50.0, 44.7 | 1.43, 1.43, 1.29 |
| is paused at once, and lends slots to races | `1fef324` | 71520 to 71522 | 51.4, 41.7, 35.3 | 67.2, 58.6, 49.5 | 1.31, 1.41, 1.40 |
| both (**kept**) | `57e225b` | 71530 to 71532 | 35.0, 34.0, 42.6 | 34.5, 51.2, 43.6 | 0.99, **1.51**, 1.02 |

The host was not always quiet: its processors were awaited for 1 to 380 s a run, and for 42 s in the plain night behind the 0.99.

There were two causes, and either was enough to make the night late. I found them by adding the mistakes a few at a time (seed 71510, single runs, not judged).

- **Each gap cost two seconds.** A job's tasks come in bursts. A hog took the slot in between, and then had its time slice. A mapper that only sleeps, and so uses
  no processor, made the night 41.8 s long; once it was paused at once, 33.0 s. That explains the small jobs above.
- **Idle slots are not idle processors.** The lab has 35 slots, and its nodes and links besides, on 32 processors. The plain night uses about half of them, and the hogs take the rest.
  A real node whose slots are all its processors has the same trouble in carrying its links.

In those runs one night with three hogs took 60 s. Reading the scheduler showed that a straggler was raced only on an idle slot or a stalled job's, and a cross join that finishes
a task now and then leaves neither. So a frozen node could hold a job up until it thawed. That is mended (`02bfb57`), but I kept no log to show that it was that night's cause.

**Wrong guess:** that a change which gains nothing alone is useless. I removed the CPU priority twice for that (`4af3bb5`, `f45a840`).

I have not explained the 1.51, where three large joins ended about 17 s late. Both changes apply only below priority 0. A hog of priority 0 beside jobs of priority 10
still has its time slice, because pausing every ordinary task at once [risks evicting it](preemption.md).

## Not done

A hog whose tasks do end, each within 15 s, is making progress. It gives way to other jobs, but the doctor does not name it.
