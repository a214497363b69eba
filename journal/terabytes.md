# Terabytes: rounds of cuts, scratch that goes, and a window of groups

**Problem.** By arithmetic ([scale.md](scale.md)), at 5 TB Hamburg had 240,000 batches and 5,500 bands, and made a file for each pair.
Every decision walked all of a job's batches, the driver matched 75,000 groups a second, and nothing was deleted before a job ended.
No real run is that large, so the figures here are **simulated** or from unit benchmarks unless they say real. The machine was busy throughout.

## 1. Files: cut in rounds (`5b610d3`)

| Option | Hamburg's files at 5 TB | What else it costs |
|---|---|---|
| as it was | 1,300 million | |
| only let batches grow, to a band's size | 30 million | slices of 46 kB |
| one indexed file a task, read by range | 5,500 | still 30 million reads, and as many inputs in directives; a hash for each range, or rule 3 goes |
| merge slices on each node | 2.2 million | what a file holds would depend on where tasks ran, so a rerun could not replace it |
| **two rounds of cuts** | **0.8 million** | one more pass, without DuckDB, for shares of over 256 bands |

Only the last was built; the others' figures are arithmetic. It needs no new kind of task or file. A cut reads a *sheaf* of batches and
writes at most 256 slices, each for a *span* of bands; the next round reads wider sheaves and narrower spans. Every task handles about one
band's bytes. Past 65,536 bands there is a third round. Under 256 batches and 256 bands, which is every benchmark on one machine, nothing changed.

**Batches grow** once a side has 4,096, up to 16 million rows, so that no task keeps a slot for minutes. Hamburg then has about 8,000 at 5 TB,
or for the night's largest table. The price: a load deals neighbouring splits to different nodes, so a grown batch reads most of its splits over the site's network.

**Memory (real).** The largest batch, 16 million rows and as many keys, went through map, cut, combine and reduce in one slot of 512 MiB with a peak
of 491 MB (`TestGroupLargerThanMemorySpills`, with `-spill.rows 16000000 -spill.memory 512` and narrower rows).

**A block dealt twice** has 65,536 / 74 / 74 rows: a dozen. So a cut now gathers rows for each of its files before it writes.

**A wrong first version** kept the limits in the lead. Two leads with different limits would have given one label to different rows. They are in the
feed now, and in its name (`d6c06be`). That also lets a real cluster play terabytes with megabytes: `--placement priced,cramped`.

## 2. Decisions

- A share keeps running totals, and a found slice is remembered until something happens to it. No slice is looked for whose cut is wanted anyway.
- A plan of over 512 tasks stands for 20 µs a task, at most a second, whatever is made meanwhile. Its tasks are long and most are queueing.
  The alternative, a counter of missing inputs on every task, would have been a second way to say what is wanted; it was not built.
- A lead keeps at most half a million sampled keys for a share. At 1,024 a batch they would have been 8 million.
- Of over 2,048 uncommitted groups the driver matches every so-manyth, each enlarged to stand for its neighbours (`4c95d54`).
  At 100,000 groups a second of driving takes **0.11 s of CPU, against 0.91 s** without (`go test ./internal/decide/job -run - -bench Window`).
- The sweep decoded every kept load's list of splits each 10 s. Now it takes at most about a twentieth of a core.

With these the 5 TB exchange plays at full size. The first profile of it showed where the cost had moved:

| Share of the simulation's CPU | What | Done |
|---|---|---|
| 19% | a node searched all its labels for each discard | `b75cf64`, in the simulator; a real node has only its own thousands |
| 13% | each offer of a slot looked up each task's history | `14f6137` |
| | slots worked 1.3 million seconds, far more than the tasks need: a 30 s combine counted as a straggler beside 1 s merges | a huge task has a least time (`093de0a`) |

All seven leads together then held 2.5 GB, what they know of the input included.

## 3. Scratch goes when it has served (`5b610d3`)

Whatever a task or a gateway fetched, the job held to its end. Now a task holds its inputs itself, and they go with it.
The rest is given up by the lead. To every other part of it that is a loss like any other, so there is no new way to recover.

| File | Goes when | Why not sooner |
|---|---|---|
| a cut's inputs | the cut is done | its outputs lie on the same node, so a death loses no more than before |
| the last stage's slices, pieces and packed parts | the group is safe at two sites | one lost piece would need every batch again |
| other sites' pieces of an earlier stage | the group is reduced | |
| an earlier stage's own slices, pieces and parts | the job ends | a part is on one node, and losing it would have every site map again. They lie evenly on all nodes |

Real, `common-keys` at scale 0.25 (391 MB of input) on 14 nodes, with the disks counted twice a second:

| | Scratch at its peak | The fullest node |
|---|---|---|
| before (`723b2ec`) | 2,513 MB | 403 MB |
| after (`1bf1484`, which also sends heads early) | 1,039 MB | 171 MB |

**A livelock, foreseen.** If a map's reruns differ, a discarded file comes back different. That makes a new layout, for which another site must map
again, and so on for ever. So once a rerun has differed the layout says so, and nothing more of that stage is discarded.

**Rule 6** used to say that nothing is deleted before the ledger says so. For synced files it still does, and the simulator checks each deletion.

## How it is tested

The simulator's chaos has *cramped* seeds, from 1,000,000,000: three times the splits, cuts of two to four slices, and windows of three groups. A run of
the suite must reach sheaves, a third round and discards. `thrift_test.go` demands that without faults nothing discarded is made again, unless the bounds change.
On real processes, `common-keys` with `priced,cramped` was right with two nodes killed on the way, and `TestACrampedJoinIsRight` stays in the suite.

## Still grows

- Slices grow as K·√K with the bands, and a lead remembers each: about a gigabyte at Hamburg for each 5 TB job that is under way.
- A lead merges its sample, and the driver cuts it, in one go: seconds at 5 TB, during which that node decides nothing else.
- A manifest and its story are some 25 MB at 100,000 groups, written to the ledger in 32 kB chunks: by arithmetic, a minute.
- A second copy that goes unpacked stays on the gateway that received it, as one of that site's two copies.
