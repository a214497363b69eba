# Maps where their splits lie

**Conclusion.** A load's list records the first node that each split was dealt to, its *home*, and a batch is made of splits with one home. A map
then checks only the blocks that DuckDB says it read. Simulated at full size on 400 nodes, maps fetch 0 to 3% of their input, where they fetched 39 to 99%.
On 40 real nodes they fetch 8 to 11%, where they fetched 91%. The maps of `night` check 37% of their input's bytes in place of all.
This does little for the CPU of a small `night`, whose maps had one split each and were mostly local already.

All real runs were single ones, on four cores of a very busy machine. Their bytes hold, and their CPU seconds vary by a tenth.

**Problem.** A batch was a run of neighbours in the list, and neighbours are dealt to different nodes. The scheduler ran it beside its largest split, and the
node fetched the other 31, wrote them to disk and hashed them. After the map it read every split again, whole, to check it. Nothing counted these bytes, so the
first step was to count them (`9ccf0a1`): they are in `/metrics`, in `report.json` and on the line of `bench/run`.

## Which splits make a batch

Every lead must divide a share alike (rule 4), so a batch cannot go by where the copies are now.

| Option | Against it | Built |
|---|---|---|
| Deal long runs of neighbours to the same three nodes | A job on one hour of a load would have few nodes. A night of a hundred loads has no long runs | no |
| Placement groups by a split's hash, as in Ceph | No metadata, but 4,096 groups on 400 nodes fill some disks about 1.5 times as much as the mean (arithmetic), night after night. With fewer groups it is worse, and a lost node has few partners to be repaired from | no |
| **Record the first holder in the load's list** | One more number a split in the list. Loads from before it have none, and are batched as they were | `4907171` |

Dealing did not change. A load goes round the nodes in an order of its own, so its splits with one home share all three holders. A batch that spans loads is
whole only at its home. The list never changes, so a repair cannot change a batch; the scheduler goes by the copies that there are, and a dead home costs only fetches.

`go test ./internal/sim -run - -bench Locality -benchtime 1x` scans 2.15 TB on 400 nodes of eight slots, with ports of 1 Gbps and disks of 500 MB/s.
Each cell is the share of the input that maps fetched, and the makespan. The ten jobs read from 1% to all of the table.

| Splits | Jobs | Before (`38f107b`) | By home, but beside any holder of the largest split | By home, where most of the batch is |
|---|---|---|---|---|
| 256 MB | 1 | 52%, 107 s | | 0%, 17 s |
| 256 MB | 10 | 39%, 154 s | | 1.1%, 33 s |
| 8 MB | 1 | 99%, 135 s | | 0%, 17 s |
| 8 MB | 10 | 96%, 310 s | | 0.6%, 31 s |
| 8 MB, in 100 loads | 1 | 97%, 132 s | 55%, 87 s | 0.1%, 17 s |
| 8 MB, in 100 loads | 10 | 94%, 323 s | 51%, 167 s | 2.5%, 35 s |

The last column is at `603d25e`; the middle one is that commit with `nearest` switched off. Faster ports would narrow the times, but not the shares.
Two splits of just under 16 million rows used to make one task. Giving each its own (`3da273a`) took the first row from 33 s to 17.

`bench/run wide-site --seed 1 --speed 40` has 1,440 splits on 40 real nodes. Maps fetched 91% of their input before, and 7.5% and 11% in two runs after.
What is left is fetched by nodes that would otherwise be idle, once a task has waited 300 ms; with 46 nodes on four cores, tasks often take longer than that.
Spark starts that wait again at each local launch. I did not, since a few nodes that hold a whole table would then keep all the others idle.

A node that has under 75,000 rows of a share gets no batch of its own, or ninety tiny loads would be ninety tasks. That is about a megabyte, whose fetch (4 ms of CPU)
costs about what the smallest task does.

## Checking only what was read

| Option | Against it | Built |
|---|---|---|
| Work out the needed bytes from the Parquet footer | Braid would have to predict DuckDB's use of bounds, Bloom filters and page indexes, or else check every row group. A wrong guess leaves a byte unchecked | no |
| Copy the checked bytes into a new file for DuckDB | The same guess, though a safe one, and a copy of up to 256 MB in each slot | no |
| Give DuckDB a file system that checks | Its C interface has no way to add one | no |
| **Take DuckDB's own log of its reads** | It rests on that log being complete | `4ff57c5` |

The store takes a 128-bit checksum of each 32 KiB in the pass that finds a file to match its SHA-256. After a map, the node checks the blocks that were read, the
file's size, and that it is still [the same copy](checking-a-copy.md). If the map fails, or the log has anything unexpected, the splits are checked whole. A test inverts
every byte that eight kinds of query do not report, and requires the same rows, which is what will catch a version of DuckDB that reads without saying so.

| | Input | Read, or checked |
|---|---|---|
| One split of 16 million rows, a rollup (`-bench SplitSize` in `kernel`; read) | 193 MB | 64 MB |
| The same, for a thirty-second of its time range | 193 MB | 2.3 MB |
| The scans of `night`, seed 27101, scale 0.5, before (checked) | 12.4 GB | 12.3 GB |
| The same, after | 12.4 GB | 4.6 GB |

There the checks after tasks fell from 5.9 CPU seconds to 3.1, and the log cost 0.7. The gain that matters is at full size, where splits are not in the page cache, and the
check was what made the disk read the unused columns.

What it costs:

- Damage in a column that no job reads is now found only by the scrub, within two weeks, or when the file is copied.
- The checksums are in memory, at most 64 MiB of them, which covers a node's input of three reference nights. An older split, or any after a restart, is checked whole
  on its first use, as before. A file beside each split, as in HDFS, would mend that, and double the files on disk.
- Splits under 1 MiB, splits that were fetched, and attached files that are read in place are checked whole.

## What was not built

- **Fetching by range.** A map that does run elsewhere still fetches whole splits and writes them to disk. That is now 0 to 3% of the input at size and 4 to 5% in
  `night`, of which ranges could save two thirds. They need the guess from the footer that was avoided above.
- **One scan for several jobs.** Decoding Parquet is all that it could share, and that is about 16 of the night's 437 CPU seconds (`perf`, by function). The reference
  night's 142 TB are about 32 TB as splits; with 37% of that read, each of 1,000 disks reads 12 GB. Jobs would also have to wait for each other. See [shared-work.md](shared-work.md).

## CPU

`perf record -g` over `night`, seed 27101, scale 0.5, `--speed 40`, with the loading:

| Tried | Before | After | Kept |
|---|---|---|---|
| A timer slack of 4 ms in the kernel's processes: Go's monitor thread, in all child processes | 22 s | 12 s | `3146e9b` |
| A slack of 0.5 ms in the nodes too: their monitor threads | 26 s | 16 s | no: it would also delay the links' pacing |
| Huge pages for both of DuckDB's allocators: page faults | 31 s | 39 s | no |

I had expected fetching and hashing to be a large part of a small night's scans. They were not: only 4% of that input was fetched, and the check was xxh3, not SHA-256.
In turns, that night took 508 CPU seconds at `36a4672` and 469 at `cef5073`, which has the new shuffle too. That is far from the half that was wanted. Tasks were 211 s of the 469, and scans 117 of
those. On four cores the night lasts 140 s, so whatever 35 nodes do by the clock counts for more than it would on 32; the largest such items were Go's monitor and scheduler (about 50 s),
the leads' decisions (17 s) and the scrub (9 s).

## The simulator

Each machine's disk, and each direction of its port, is now a queue (`sim/hardware.go`, `38f107b`). `braid lab predict` takes their rates, and prints the bytes scanned, fetched and written.

| Cost | Value | Source |
|---|---|---|
| Fetching, both ends | 4.2 ns of CPU a byte | `BenchmarkFetch` in `store` |
| Checking | 0.13 ns a byte | `BenchmarkVerify` |
| `--disk-mb` | 1,500 | `dd` with direct I/O wrote 1.5 GB/s and read 2.4 on the machine used |
| `--port-mbps` | 10,000 | assumed; [real machines](terabyte-night.md#disks-and-the-sites-networks-for-the-simulator) sent up to 7,900 |

It charges a scan for its whole splits, since a profile does not say which columns are read, and a task computes only after it has read. Its fixed charge for each task already
had a small run's fetches in it, about 3 ms of 25. All three err on the slow side. The predictor has not been compared with real runs since, and the whole reference night was
not simulated: at full size it ran at about the speed of the night itself.
