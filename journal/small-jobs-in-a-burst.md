# Small jobs in a burst

**Conclusion.** The rule that keeps a short job from starving had made small jobs' median wait in `backlog` about 30% longer. Overdue jobs now have an eighth of the slots,
and the rest go by rank again. That takes back nearly all of the loss, and the night is no longer. The slowest small job waits about a second more.

## Problem

`52e7178` lets a short job that has waited three seconds for a slot go before shorter ones. In a trace of a simulated `backlog`, every small job's combine started
at Lagos three seconds after it did at the other sites. With 150 small jobs on two slots, all of them are overdue, and a job stops being so as soon as it gets one task.
So they took turns, as under processor sharing, and hardly any ended between 4 s and 12 s.

The predictor had shown a median of about 20 s, against 13 to 14 s in real runs of `36a4672`. Only part of that was this rule. With the same recording, `36a4672` itself is predicted at
19.0 s for the median of all jobs, and `8429a87` at 20.6 s (seed 101). That recording's tasks cost more than today's, and the predictor charges a node's other work to its slots.

## Options

These are **simulated**: `backlog` at scale 2, seeds 101 to 104, on 32 cores. The recording was of `backlog` at `52c2b50`, with its nodes' other work set to the old recording's 23 ms a task,
since the machine was too busy to measure that. The options were switches in a scratch build, and have no commit.

| | Small jobs' median, s | Their slowest, s | Makespan, s |
|---|---|---|---|
| All overdue jobs go first (`52e7178`) | 17.3, 18.5, 15.4, 19.0 | 24, 24, 25, 26 | 171, 195, 168, 106 |
| None does, so one may starve | 13.2, 14.4, 12.4, 14.4 | 26, 25, 28, 25 | 171, 199, 165, 108 |
| They have a quarter of the slots | 14.7, 15.2, 12.7, 15.3 | 25, 26, 26, 26 | 171, 198, 165, 107 |
| **They have an eighth** | 13.7, 14.5, 12.9, 14.6 | 25, 26, 25, 26 | 171, 190, 166, 107 |
| That, and half of the slots for large jobs in place of two thirds | 13.0, 13.8, 12.1, 14.5 | 25, 26, 24, 26 | 169, 193, 165, 107 |

A lone starving job is served as soon as before, since the quota is then unspent. The last row gains too little to risk the nights in which processors feed the links.
During [a long spell of large work](small-jobs-at-size.md) overdue jobs still go first within the brief jobs' quota, as they did when that was measured.

**A wrong guess:** that large jobs' share of the slots set the median. Halving it took off only a tenth.
