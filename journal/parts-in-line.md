# Slices' parts in line, and a range's tasks beside them

**Conclusion.** A family's slices now share their bounds, a job cuts along those, and the tasks of a range run on the node that has its parts.
On 14 real nodes and three seeds, a warm night fetched 23 to 40% less inside its sites. It took 11 and 15% less CPU on two seeds, and 9% more on the third, where more parts were packed. The second pilot, simulated, fetches half as much. The kernel's cost for each row is nearly unchanged, and is what binds next.

## The problem

[The second pilot](warehouse-at-size.md#where-the-second-pilots-time-went) was bound by its cores. Its recording gives these totals for the night's tasks:

| Task | Count | CPU s | GB read |
|---|---|---|---|
| Unpack against slices | 1,944 | 967 | 130 |
| Map of slices | 6,025 | 813 | 76 |
| Other maps | 4,966 | 487 | 58 |
| Combine | 3,937 | 474 | 56 |
| Reduce | 4,169 | 497 | 21 |
| Pack against slices | 1,954 | 399 | 39 |

Each slice had cut its own 50 to 290 parts from its own sample, and a job cut its groups from another. So a part overlapped two or three groups, and lay on two nodes that its hash had drawn.
Only maps preferred a node, and a map of slices has ten parts from ten slices.

**My first guess was that this overlap was what made unpacking slow.** It is the lesser part. `fct_sensors` unpacked in 142 s what it mapped in 105, though it read 2.7 times the bytes, presumably because DuckDB skips most of a row that is outside the group.
The larger cost is the fetch, which the task's own time does not show. The nodes took 1,900 s and the machines' tunnels more, for 213 GB fetched. So the aim became to fetch less.

## What was built

| | Where |
|---|---|
| A family stores a *grid* of keys. A slice cuts along it, or at every second or fourth key if it is small. A slice with a third of its bounds elsewhere adds those | `homes/grid.go`, `sample/along.go` |
| A job that reads slices, or another's output, cuts where the most bytes have parts that begin | The same |
| A slice's part has its second copy on a node that is drawn by its first key, where other files' are drawn by their hashes. Racks and free space count as before | `lead/repair.go` |
| A combine prefers the node of the maps with its keys, a reduce that of the site's own piece, a pack that of the part, and an unpack that of the slices. Each waits up to four times as long as the fetch would take | `Work.Near`, `schedule/dispatch.go` |
| A map's blocks end at about 24 kB as they are coded. With rows of 100 bytes they had 110 kB, and a combine wants about 64 kB of each map | `kernel/sorter.go` |
| A map asks its five questions of all its Iceberg or Delta files at once | `kernel/footers.go` |

All of the first four are hints. Slices that were made before have no grid, and are read as they were.

## Measurements

All were on three cores of a crowded machine, where bytes hold and CPU seconds vary by a tenth.

**Real nodes.** Three sites of 7, 5 and 2 nodes had a copy of 5.8 million readings in 276 MB, from 12 loads that differed fourfold in size, and one load that was not copied.
Five jobs then ran at once: two rollups, a staging table, a rollup of that, and a window. Every output was compared with DuckDB's. The first four changes were measured together, on one seed, in the order old (two nights), new, old.

| | Before | After |
|---|---|---|
| MB fetched inside the sites; written | 3,661; 5,069 | **2,205**; 3,712 |
| Unpack: MB read; fetched | 2,518; 1,352 | **1,337; 427** |
| MB fetched by maps; combines; reduces; packs | 744; 270; 241; 327 | 579; 158; 138; 168 |
| CPU s of nodes | 39.4 (46.8 and 41.4 in the earlier two) | **30.1** |
| CPU s of tasks | 82.2 (86.1 and 86.9) | **72.8** |
| The night, s | 43.4 (80.9 and 49.2, beside a compiler) | 41.3 |

About 680 MB of what is left is the outputs' second copies inside each site, which must be fetched. A batch here has the rows of two or three ranges, so maps gained little. In the pilot a range has nine batches.

**Inputs that it was not tuned to.** Two more seeds had keys that begin with their site's name, and sites whose loads rise and fall at different hours. "After" also has the day's other changes to homes and links. Each cell is one run, and every output was right.

| Before; after | MB fetched | CPU s of nodes | Of tasks | The night, s | MB sent between sites |
|---|---|---|---|---|---|
| Seed 9044 | 4,584; 2,867 | 49.1; 41.4 | 111.7; 102.1 | 55.8; 50.3 | 86; 156 |
| Seed 7310 | 3,096; 2,378 | 42.6; 39.7 | 87.9; **102.0** | 46.4; **50.4** | 247; 80 |

**Seed 7310 was slower.** Its earlier run packed 195 of 251 parts and sent three times the bytes, where the later one packed 264 of 272. That costs CPU, and these three cores bound.
On seed 9044 the bytes went the other way. I did not trace what made the router choose differently, so it may be these changes, the others, or chance.

One night of `warehouse --form small` (seed 4061) had all 81 outputs right with every change. Tests and a compiler shared its cores, so its times say nothing.

**Each by itself.**

| Change | Measured | Before | After |
|---|---|---|---|
| The grid and the job's cuts | Groups that read each byte of 30 uneven slices, in the decider, on three seeds | 2.08 to 2.13 | 1.07 to 1.10 |
| The job's cuts, and tasks near their input | The pilot, simulated, with earlier slices on any nodes: GB fetched; CPU s; the night's s | 239; 5,647; 145 | 162; 4,539; 117 |
| And a range's parts on one node | The same, but with the day's other changes to homes and turns too | 162; 4,539; 117 | 121; 4,332; 106 |
| Shorter blocks | Bytes fetched for each one wanted, in ranges of 64 kB | 2.57 | 1.39 |
| | CPU ms of the map; of the combine (`BenchmarkSteps/frames`) | 2,287; 911 | 2,340; 925 |
| Footers at once | CPU ms of a map of 24 files with 2,000 rows each, in three runs and one | 216 to 250 | 93 |

The simulator puts earlier slices in place with equal bounds, so it leaves out the grid's gain. Its bytes between sites rose by 5% with the job's cuts, in one run, and I did not find out why.
In the pilot `gateways` fetched 29 GB of maps that had 17.5, which is what the shorter blocks are for.

## Options that were not built

| Option | Against it |
|---|---|
| Fetch only a group's row groups, or only the columns that a job reads | Braid would have to predict DuckDB's reads, and a part is one row group. It would still fetch, where the tasks now mostly do not |
| Only make fewer groups | A quarter as many would read 1.4 times the parts (computed), but each would take four times as long, at the end of a chain |
| Round bounds to keys with few bits, and store nothing | Slices that differ twofold in their parts would choose different levels, so half of the bytes would lie on other nodes. A rounded text is also not a value that a filter can take |
| Deal the grid's ranges to the nodes in turn | It is more even than drawing them, but one new key shifts every later range. It needs a number for each range in the layout |
| Blocks of 32 KiB in memory for all rows | It cost the sensors' combine 5%, and their blocks were small enough |
| Version 2's encodings for copies, which only braid reads | DuckDB read six columns in 179 ns a row, against 257. That computes to 2 or 3% of the pilot's tasks, and would rest on decoders that braid does not use today |
| No SHA-256 for a task's borrowed input, and no second read at its holder | About 1% of the night's CPU after the changes above, and it would weaken rule 3 |
| Pass over the sort of rows that are sorted | Sorting and gathering a run are 4% of the tasks' time. A base also breaks ties by all columns, so its rows are not in order |

## What stands in the way

- **The tasks' profile is flat.** After the change, tasks had 71% of the night's CPU. Of that, zstd has about 13%, page faults 7%, sorting 5% and gathering 4%, and no other function over 4%.
  What is left is the number of passes. In the pilot a staging table's home took 250 s for what its twin did in 149, since the home maps, combines, reduces and packs. One task from slices to part would spare the difference, and is a redesign of rule 4's labels.
- **Ranges are drawn to nodes, and not dealt.** With three ranges of a table for each node, as on 250 machines, some nodes get none and some eight. Their tasks then wait and go elsewhere. That was not measured.
- **Keys that follow the sites' time zones** make each slice fine in other places, so fewer of its parts begin at the same keys. Unpacking still fetched only 20 and 35% of its input there, against 42 and 59% before.
- **A small map is unchanged,** at 6.9 ms on quiet cores. DuckDB's binder and optimizer have 45% of it and its parser 15%, and the trial of the tight codec 9%. A prepared statement cannot be kept, since each names its files.
  In a night of `warehouse --form small`, all tasks took 19 of the 91 CPU seconds, so this is not what binds one machine.
- **`large-splits` was not worked on,** and stays at [2.7 to 3.0 times DuckDB's CPU](sliced-pieces.md#what-is-left). Nor was the rollup's target of 800 ns a row.
