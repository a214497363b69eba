# Containing the planner, and a job's driver

**Conclusion.** The planner runs in child processes, with limits on CPU time and memory and none on the clock (`b380f0a`). A query
that crashes it or passes a limit is refused, or its job fails, with the reason. That costs a small job nothing on a node that has
planned in the last 30 s, and about 0.1 s on one that has not. A job whose driver crashes three times fails, and only crashes that
are shown to be in that job's work count (`a2cee5c`).

## The problem

`SELECT count(*) FROM z x JOIN z y USING (k, k)` panicked in the binder. Submitted before its table's first load, it was first
planned by its driver, in the node's own process. The node died, another site took the job over, and that node died too. The fix
for that query is three lines (`80ca2b5`). But the planner is 8,000 lines that any analyst can feed, and it runs at submission, in
`explain`, while a job waits for partitions, at every site to prune splits, and again after each stage.

Only submission had a limit, of a minute on the clock, and that could stop DuckDB but not the planner's own Go code. A driver
tried again for ever after a memory error. A site gave pruning 10 s on the clock and then began again, also for ever.

Short queries are enough. Each of these used up 3 s of CPU time without an end:

| Query | Bytes |
|---|---|
| `FROM range(levenshtein(repeat('a', 900000), repeat('b', 900000)))` | 81 |
| `GROUP BY CUBE` of 15 expressions | 190 |
| `nullif(nullif(...))`, 40 deep | 461 |
| 40 aliases, each of which reads the one before twice | 718 |
| 900 joins | 35,702 |

Deep nesting and long lists of commas meet DuckDB's own limit of 1,000 levels, and 40 WITH entries that each read the one before
twice were already handled.

## The options

1. **In the node, with `recover`.** This contains a panic. Go cannot recover from a stack overflow, stop a goroutine or bound its
   memory, so every loop and allocation in the planner would need a budget, and so would each that is added later.
2. **In a child process.** Chosen. DuckDB was in one already, so the planner has moved to its side of the pipe.

The first column is the parent commit, `2afdd92`, to which `recover` would add nothing measurable. Three runs of each took turns on
four cores of a shared, heavily loaded machine. The jobs were rollups of 3,000 rows at three sites on loopback.

| | In the node | In a child |
|---|---|---|
| A small job, from submission to its end; median of 40 | 90 to 93 ms | 70 to 90 ms |
| The cluster's first job | 111 to 139 ms | 216 to 299 ms |
| Planning a new query (`BenchmarkMake`) | 26 to 31 ms | 19 to 27 ms |
| Planning it again with other figures, as in mid-job | 0.4 to 0.5 ms | 0.8 to 1.1 ms |
| Asking the same again, as a waiting job does | 0.3 to 0.4 ms | 0.03 ms |
| Planning the slowest TPC-DS query, once | 136 ms | 95 ms |

I expected the child to be slower. It saves a round trip for each question to DuckDB, and the node caches whole results. The first job
pays for starting the planner's children, which tasks do not share. I kept them apart because each remembers DuckDB's answers, and
because a verdict should not depend on what memory a task has left behind.

## The limits

A limit on the clock would fail good jobs on a busy or paused machine, so there is none. A call has two tries:

| | CPU time | Memory | At once | Process |
|---|---|---|---|---|
| First | 2 s | 832 MiB | 3 | warm |
| Last | 30 s | 1.75 GiB | 1 | new |

Nodes with small slots allow less memory. With one limit of 30 s, three bad queries would stop all planning on a node for that long.
With two, each holds one of three places for 2 s. The second try is also the proof: only what goes wrong in a new process, after it has
said that the call has begun, is held against the query. A child that is killed from outside, or cannot start, is tried again without limit.

## A driver that crashes

A panic in a `job.Driver` is recovered, which is safe because the decider is pure and is thrown away. Failing the job at once would
have been a step back: a rare bug used to cost a takeover, and would then cost the job. So the crash is counted in the job's record, the
next site takes over, and the third crash fails it. Moving on matters because a site's drivers share its view of the links. If that
were at fault, every job there would crash three times in a row.

What cannot be recovered, such as a stack overflow, still ends the node. Three ways to count those deaths:

| Evidence | Why not, or why |
|---|---|
| The number of takeovers | Churn uses it up |
| A marker that names the job being worked on | A write around every decision, and `kill -9` leaves one too, most often for the largest job |
| The runtime's own crash report, with a goroutine label that names the job | Chosen. Only a crash writes one, and it names the goroutine that crashed |

The node reads the report when it restarts. One that a signal caused does not count. The test kills, quits and pauses seven drivers in
turn, each while it is inside the job's decider, and the job finishes.

Recovering would have hidden deciders' panics from every test that only looks for dead nodes, so the lab now reads the logs for them too.

## What is left

- A `job.Driver` that eats memory is ended by the kernel, which leaves no evidence. That is not known to happen. For one that loops, see [M182](bugs/M182.md).
- A panic in a site's scheduler counts against no job, since its state is all jobs' ([M183](bugs/M183.md)).
- A crash is counted only if its node restarts with its disk.
- A good query that needs over 2 s to plan, such as one of 300 joins, waits behind bad ones for up to 30 s each.
