# What an idle node spends

**An idle lead uses a third to a half less CPU than it did, and a member of the ledger somewhat less. Both still miss the target of 1% of a core:**
a lead takes about 2%, and a member 2.4 to 3.5%. Nodes without duties meet it. The cost is in waking up, not in working, so the remedy was to wait for news in place of polling.
No timeout that detects a failure or starts an election was changed.

## How we knew

`braid lab ninetieth` showed leads and members at 3 to 6% even on a new cluster. In `perf record -g` of seven idle processes, Go's monitor thread (`sysmon`) had 35% of the samples
and its scheduler 30%. The lead's decisions, the obvious suspect, had 1.2%, and allocation 2.7%. Making decisions cheaper or making less garbage would have gained nothing.

## What changed (`0c23c57`)

- **A lead** with no job, task, lookup, audit or short file decides once a second, not twenty times. News still wakes it at once. The decider dates news by its last decision,
  so an idle one decides once before it is told anything. Otherwise a new job would be charged for the idle second, and a lookup would begin with its patience spent.
- **The drivers' office** stops its ticker while no job is open. Its ticks also noted when the site was last cut off, which keeps it from claiming others' jobs as it returns. It now notes that before each change.
- **A member** asked its etcd process for a report ten times a second. It now makes a long poll: the child looks as often, but answers only on a change or after a second.
  The child also read its pipe with a blocking system call, after each of which `sysmon` polls for up to 10 ms. The pipe is now non-blocking.
- **Heartbeats** of all of a process's streams fall due together, and never later than before. This is meant for leads of hundreds of nodes, and was not measured there.

## Figures

The changes were measured together, on a machine that was busy with other work, so all figures are rough. First, two new clusters side by side on the same cores,
each of two sites with eight nodes in all, by `/proc/PID/task/*/schedstat` over 10 s:

| | Before | After |
|---|---|---|
| The lead of six nodes | 3.3%, 960 context switches a second | 1.6%, 405 |
| A member: its node and its etcd process | 4.0 to 4.8% | 2.4 to 3.2% |
| A lead that is also a member | 7.0% | 3.2% |

Then `braid lab ninetieth --sites 2 --nodes 6 --other-nodes 2 --unshaped --files 50000 --jobs 20 --outage 0 --watch 20s`, once each, one after the other on the same four cores:

| First night, last night | Before (`f1d1541`) | After (`50f03cf`) |
|---|---|---|
| The lead | 3.2%, 3.5% | 1.9%, 2.3% |
| The busiest member | 3.6%, 4.4% | 3.4%, 3.5% |
| The busiest other node | 0.6%, 0.8% | 0.6%, 0.5% |
| One job, until its first task is done | 0.72 s, 0.69 s | 0.62 s, 0.69 s |

The member's gain is within the noise of this second comparison. Ageing the cluster took 191 s before and 221 s after (206 s in a run that was cut short);
the machine's load differed between them, and we did not find out whether that is the whole reason.

## A second attempt

The keeper's duties now share one timer and one read of the policy, and look for open loads only after a load's record has changed (`0bd6c05`). On a new cluster of seven sites of three nodes, by `schedstat` over 12 s:

| | A plain node | A lead | A member: node and etcd |
|---|---|---|---|
| As it is now | 0.5 to 0.6% | 1.2 to 1.4% | 2.5 to 3.1% |
| With `GOMAXPROCS=1` everywhere, as a bound on what quieting Go's scheduler could give | 0.4 to 0.5% | 1.1 to 1.2% | 2.0 to 2.6% |

The second meets no more targets, so it was not built. **The lead of 400 real nodes idled at 15 to 22%** on a crowded machine, no more on the ninetieth night than on the first. It was not profiled. It has two streams
to each node, each with two heartbeats a second both ways. That is 0.05% of a core for each node, and the plain nodes there used 0.6 to 1.1%.

## What remains, and why

- Raft's heartbeat, every 300 ms, passes through two proxies and so wakes four processes each way. It sets the election time, so it stays.
- The mark that tells an old disk is synced twice a second. That interval is part of a safety argument.
- Etcd has two timers of 100 ms, for its backend and its watches, and the long poll adds a third. Only the backend's can be configured.
- Over half of what is left is still `sysmon` and the scheduler, which only fewer wake-ups reduce.

A site has one lead and, in a cluster of five sites or more, one member, so the miss costs a small site about a twentieth of a core, and one of 400 nodes a quarter.
