# Chaos on real processes

**Problem.** The simulator tries the deciders, but not the shells, the ledger's members or the client. And a fault at a random time
hardly ever falls between two writes that are a millisecond apart.

## Decisions

- **Crash points are files** (`c9abfdd`). The first process to reach an armed step renames its file and signals itself. The rename
  makes it exactly one process in the cluster, and is the proof. There is no build tag, so the binary that is tried is the one that
  ships; unarmed, a point costs a string comparison. SIGSTOP at the same points gives, for instance, a driver that wakes up about to publish.
- **Faults stay within the promises,** so that *any* failed job is a bug, and no check has to decide whether a failure was fair.
  Losses beyond them were tried as scenarios (below).
- **A table changes all the time.** Each job on it must see whole loads, and a set of them that fits the times at which loads and
  drops were sent and acknowledged.

## Runs

`braid lab chaos --seed N`, for seeds 1 to 3, 6, 10 to 24 and 30 to 38, on commits up to `e6b6c63` and a machine at a load of 70 to 300.
The 28 runs that passed checked 977 outputs under 692 faults. No run gave a wrong answer.

| Fault | Landed | Fault | Landed | Fault | Landed |
|---|---|---|---|---|---|
| kill at a crash point | 176 | full disk | 47 | cut a site | 41 |
| stall at a crash point | 85 | wipe | 40 | pause a site | 32 |
| kill | 37 | corrupt | 23 | kill a site | 19 |
| pause | 39 | rewind | 22 | wipe a site without input | 10 |
| slow | 43 | cut a link, or one way | 20, 33 | kill everything | 25 |

Each of the 14 points was hit at least 7 times. From a round's end to the next finished job took 1.4 s at the median, 6.3 s at
the 95th percentile and 10.2 s at most.

Eight runs failed:

- **Five:** an output that a newer one had replaced was never deleted. Package keep did not exist yet.
- **Two:** the same, after it did. I had asked for 60 s of patience, and the policy keeps a replaced output for a minute. The run now
  sets that policy to 2 s, so those deletions happen among the faults; the same seeds then passed with the same 60 s.
- **Seed 16:** after a cancel and an acknowledged retry, `wait` said *cancelled*. The site's voter had stalled and missed both, and
  its watch then delivered the old attempt's end. The history showed a second bug: two retries aimed at attempt 1 made attempts 2
  and 3, because the aim was checked before the write and not in it. Both are fixed in `d35c33e`, with tests.

## Beyond the promises

Of 22 small scenarios (one to four sites, links in a star and in a line, whole sites wiped or paused, 1 Mbps at 400 ms), 19 passed the judge.

- In two, a site was wiped or rewound after a success, and the lab killed the other holder 3 and 7 s after its return. Repair waited
  10 s for nodes that were all back already; it no longer does (`d8705e2`). Some seconds of risk must remain. The reruns passed but prove
  nothing, as their jobs happened to finish after the wipe.
- In one, two of three voters lost their disks 5 s apart, and the ledger with them. Small clusters now keep five voters (`abd1d48`).

## What a fault costs a job

`bench/faults.py DIR --runs 1` on `common-keys --seed 1 --scale 0.06 --speed 0.25`, with the fault at 5 s. These are single runs, on
builds from `07f72f9` on, at a load of 100 to 250, so differences under 5 s mean nothing. All answers were right.

| Fault | The job took, s |
|---|---|
| none | 22.7 |
| kill, pause, wipe, corrupt a worker | 17.6, 18.4, 19.5, 18.7 |
| kill, pause a gateway | 18.4, 18.1 |
| kill, pause a lead | **47.2**, 21.3 |
| kill, pause the driver | 29.9, 24.1 |
| rewind the driver's voter | 17.8 |
| cut a link for good | 17.4 |
| cut, kill a site for 10 s | 23.4, 22.6 |
| cut the driver's site for 10 s | 24.8 |

The 47 s misses the target of 20 s added, and sent 131 MB where the others sent about 99. A second run, with full logs, took 14.7 s,
so I do not know the cause. The ledger's leader was not singled out, and no clock was wrong: Go's cannot be shifted from outside.

Measured again with three runs each, on `d0b2e2d` (\* on `5d7c6be`), with the lab given priority over other work:

| Fault | Median, s | Added | Worst | Target for the added time |
|---|---|---|---|---|
| none | 12.7 | | 13.9 | |
| kill\*, pause\*, wipe, corrupt a worker | 13.6, 13.2, 12.4, 13.9 | 0 to 1.2 | 13.9 | 10 |
| kill, pause a gateway | 13.2, 13.3 | 0.6 | 14.0 | 10 |
| rewind the driver's voter | 13.7 | 1.0 | 14.0 | 10 |
| kill\*, pause\* a lead | 14.0, 15.2 | 1.3, 2.5 | 16.2 | 20 |
| kill, pause the driver | 14.5, 17.0 | 1.8, 4.3 | 17.6 | 20 |
| cut a link for good\* | 14.6 | 1.9 | 17.0 | |
| cut\*, kill a site for 10 s | 22.7, 23.2 | 10.0, 10.5 | 24.7 | 25 |
| cut the driver's site for 10 s | 24.1 | 11.4 | 25.7 | 25 |

Five of these faults were first run while the machine was at a load of 400 to 860, and took up to 116 s; with no fault the job then
took up to 35 s. They were run again when the load had fallen. That makes starvation the likely cause of the 47 s too, but does not prove it:
on 125 machines a link once stayed idle after its lead died ([thousand-machines.md](thousand-machines.md)).

## Review of the changed policy, by someone who did not change it

**Accepted** (`07f72f9`). The test was wrong: it gave a deletion 60 s that the policy forbids for the first 60. The change is one
command, and no check, limit or seed moved. A deletion that never comes still fails the run, and deletions now race the faults and
the readers, which is harder. Chaos no longer tries the default minute; `keep`'s own test of expiry does.
