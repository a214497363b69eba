# Where a task's time and memory go

All times are from a machine that was busy with other work. Alternatives ran side by side, and differences under 10% mean little.

**One instance a child, not a task.** Opening DuckDB takes about 16 ms, and its list of allowed files is fixed once it is locked. So a child keeps one
instance that may read one private folder, and a task's splits are hard-linked there and removed after it. A task of 100 rows takes 4.2 ms to map, 0.2 to
cut, 3.3 to combine and 4.7 to reduce (`BenchmarkSmallTasks`, `dd76cc4`). More than half of a small map is parsing and binding, which DuckDB does twice for a prepared statement. Cancelling kills the child.

**Splits.** Milliseconds for six scans of 500,000 rows of the benchmark's tables, and the size of four splits:

| | zstd 1 | Snappy | LZ4 | none | **zstd 1, v2** | LZ4, v2 |
|---|---|---|---|---|---|---|
| ms | 155 | 118 | 99 | 85 | 92 | 74 |
| MB | 31 | 49 | 52 | 71 | 29 | 44 |

I expected the compressor to decide, and it was the encoding. Every split is stored three times, so the smallest won (`449f745`).

**Combine** sorts in Go, by radix, in runs. Larger runs, one pass for an 8-byte key and fewer futile trials of a dictionary took three groups of
sensors, shipments and payments from 1,498, 934 and 1,757 ms to 1,283, 854 and 1,039 (`2c8ddb4`). The profile is now flat: in a whole night no function of the kernel's or DuckDB's had over 1.5%.

**What did not pay.** A quarter of the time was in the operating system, so I tuned both allocators (huge pages, slower decay, no trimming). Page faults fell by a third and
the time did not: 17.2 s against 17.7. Left out. Two Go processors in place of one cut context switches by 35% and the time by about 5%, as Go no longer hands its only one away at each call of DuckDB.

**Memory.** One group of 1.2 GB went through all four steps in a slot of 512 MiB (`go test ./internal/kernel -run Spills -v -spill.rows 12000000 -spill.memory 512`, at `78f076c` with 12 repeats in a tag).
With 70% of the slot for DuckDB the process peaked at 596 MiB; with half, at 472. A Parquet row group cannot spill and failed with wide rows, so its size now follows the rows' width.
DuckDB's limit does not cover single huge values, so a child also watches its own size.

**Loading.** A thousand one-line JSON files ran out of 1.6 GiB: DuckDB keeps 32 MiB for each text file that it has sniffed, CSV too. Files are now read 16 at a time (`913f1dd`).
JSON's types unite by rules of its reader's own, so the few files that changed the types are read again with each handful. On one core 2,000 tiny files load in 8.7 s as CSV, 1.3 s as JSON and
0.2 s as Parquet, and one CSV file loads at 80 MB/s. One huge file uses one core.

## A job larger than the cluster's memory

Two sites of one node, each with `memory_mb: 512` in the scenario (`d0b2e2d`). Each has 12 million rows with a distinct key and a text of 448
bytes, so the partials are 10.9 GB in memory, ten times what the cluster has for tasks. They compress to a twentieth on the wire, which is the
hard case, since groups are cut by wire size. A rollup by key, and a second over its counts, took 185 s with `bad=0` and no failed task. In an
earlier try, stopped for want of disk, the kernels' resident memory was 480 MiB. Scratch files took over 20 GB.

## Where the night's time goes

`perf record -g` over `night`, seed 11, scale 2, at `723b2ec`: 1,406 s in all.

| Where | Seconds | Of which |
|---|---|---|
| DuckDB, with its malloc and zstd | 468 | no function over 37 |
| The kernel's Go | 361 | tight coding 76 and decoding 60, gathering rows 52, sampling 41, sorting 30 |
| The system, for the kernel | 180 | page faults 83, returning pages 14, Go's monitor thread 14 |
| Nodes | 353 | fetching inside a site 60, Go's scheduler and monitor 80, checking files 40, SHA-256 28, TLS's cipher 10 |
| The lab's delay line | 44 | |

**I had expected fixed costs to rule:** start-up, binding, tiny tasks, the ledger, syncs. None shows. A small job's combine costs 6 to 12 ms and its map
17 to 62, and 150 small jobs were a fifth of the slots' time. The eight large ones were two thirds, spread over many functions. What was removed:

- Half of the small jobs' maps, by [sharing them](shared-work.md).
- A new DuckDB for each job's pruning at each site, 16 ms a time. A session that has only read is used again (`dff4679`).
- Page faults, from 71 s to 51, by having both allocators keep freed pages for longer (`dff4679`). The trial above found no gain in one job's
  time, and these are single runs.
