# What a process's start costs

**Conclusion.** A command's start takes 32 ms of CPU time, where it took 53. That did not end the recorded check's failures on crowded cores.

## The problem

Default runs of [the recorded check](independent-check.md) failed on time. In seed 63001 its two sieges took 85 and 79 s of their 90.
In those 170 s the tasks used 38 s of CPU time, of the four cores' 680. A map took 1.05 s at the median, for 38 ms of CPU time on average, so a site's two slots had 10 to 36 tasks waiting.

`perf` on the four cores, for 25 s of the faults:

| Processes | Share of the CPU time |
|---|---|
| 250 commands | 31%, of which 13 points initialised packages and 4 collected garbage |
| 14 nodes | 24% |
| 87 children of the kernel that had just started | 15% |
| The check's Python | 11% |
| Members of the ledger and of the sites' logs | 8% |
| 32 children that were running already | 5% |

## The changes

`braid --help`, as the median of 60 starts of each kind in turns, on busy cores. The new binary has other changes too.

| | CPU time, ms |
|---|---|
| Before | 53 (46 to 64) |
| Most packages' regular expressions compiled at their first use | 44 (38 to 52) |
| The first collection at 24 MB, by `GOGC` on the old binary | 37 (33 to 42) |
| Both | 32 (28 to 36) |

The deciders' packages keep their eager patterns, since they may not import `sync`. The largest cost that is left is the 2 ms in which `iceberg-go` parses its Avro schemas.

A child whose task had been paused was always ended afterwards, so each pause cost one start. It now stays if it weighs under an eighth of a slot and few children are idle. **That gain was not measured by itself.**

## What is left

- **A task is paused by the clock, and not by its CPU time.** On starved cores a task of 50 ms lasts over two seconds, and is paused for another user's or a higher priority's. In seed 83008 two tasks of one sort took 32 and 31 s at a site of one node, while the median was under a second, and its siege failed. A pause is the likely cause, and no log line proves it.
  Counting CPU time would mend that, but the promise of a slot within five seconds goes by the clock. It was not tried.
- **The lab's nodes are one session, and each client of the check is another.** Where Linux groups processes by session, the whole cluster weighs as much as one client. In seed 63001 one job's tasks took 0.01 to 0.3 s at the nodes that had joined, which the check starts outside that session, and 0.05 to 9 s at the others.
  A session for each node would make the check easier, so that was left alone.
