# Spreading a load over the nodes, and resuming it

**Conclusion.** Where the files lie in a folder that the site's nodes may attach, the nodes fingerprint, infer and convert them, and the loader only
hands out the work. Its CPU for 739 MB of CSV fell from 19.8 s to 0.2 s. Whatever nodes cannot do the loader does, so every error about a file is still its own.
An interrupted load is given up as before, but its splits are kept for 12 hours. The rerun is a new load, which takes them over without converting them again.

**Problem.** One process read every byte twice, at 40 to 90 MB a second for each core. For Hamburg's 24 TB that is nine hours or more on 8 cores, beside 400 idle nodes,
and one bad file or one reboot near the end threw all of it away.

## Measured

`go test ./internal/run/load -run '^$' -bench LoaderCPU -benchtime 1x -count 3`: 32 CSV files, 12.8 million rows, four nodes. The loader and all the nodes shared
**the same four cores** of a busy machine, so the wall time cannot show the gain, and all of it is rough. Medians of three:

| | The loader's CPU, s | Wall time, s | Files converted |
|---|---|---|---|
| The loader converts (`--workers 100`, which also pays for starting many children) | 19.8 | 6.9 | 32 |
| The nodes convert | 0.20 | 5.5 | 32 |
| The same, after an interruption at 12 files | 0.20 | 4.7 | 20 |

Nothing was run on separate machines, or against a real file server. By arithmetic, Hamburg's 1,600 slots for loads would convert a night in 3 to 7 minutes, so the
file server sets the time: it is read twice, and 48 TB at 100 Gbps is an hour.

The options below were argued, and only those in bold were built.

## Who reads what

**Is a node's file the loader's file?** The same path may be another mount, or a local folder that was allowed by mistake.

| Option | |
|---|---|
| The loader hashes every file, and nodes check the hash | Proof, but 24 TB through one 10 Gbps port is over five hours |
| Trust the path | Loads another file in silence |
| **A stamp: inode, size, time of last change, and 4 KB at each end** | It is what `attach` relies on, and more. No copy can have it, and any write changes it |

The stamp must hold before and after each read. The conversion, usually on another node than the fingerprint, also checks the whole SHA-256. What is left is a file
system that reports the same inode and time for different bytes, with equal ends, to all the nodes alike.

**Nodes work on private copies.** That writes the text to local disk twice more, for seconds at a time. In return the kernel never opens a path that a user chose, so no link
can be swapped in between the check and the read, and the bytes that were hashed are those that are parsed.

**Types.** `attach` infers lot by lot and then widens, which can differ from inferring over all files. A load must not, so nodes send back each file's findings, and the loader merges them
in the files' order with the code that it always used. They come with the fingerprint, which spares a third read.

**Errors.** A node says only that a file is malformed, and the loader reads that batch itself. Translating the node's message back from its copy's path, as
`attach` does, would be a second way to word every error. This costs one batch, once.

**Who hands out work.** The loader does, through whichever node it is talking to. The lead could rank conversions among jobs, but a change of lead would then
have to recover them. The price is a cruder rule: loads get at most half of each node's slots, even at an idle site, and ignore priorities.

## Resuming

| Option | |
|---|---|
| Keep the load open for hours, and rejoin it | Jobs and seals wait for an open load. Its list of files is fixed, so one corrected file ends it. Two reruns would share it |
| **Give it up, keep its files, and link them to a new load** | What is new, what conflicts and who waits are all decided as before. Resuming can only save work |

The keeping is one ledger key, written with the load's burial, so a load's fate still only moves forward (rule 6). Before a split is reused each holder reads it back, and a lost copy is replaced.

| The record of which files made which splits | |
|---|---|
| At the site, as a file for each batch | Any machine could resume. But it doubles the synced files of every load, and needs a way to list them |
| **In the loader's cache folder** | One unsynced append for each batch. A loader on a fresh machine begins again |

## Found on the way

- A job that waited for a load which was then given up would not accept its rerun if one file had been corrected, and waited on or failed. The key now keeps what recognises the rerun.
- When a rerun committed before the killed load expired, giving that up still recorded a failed load, and later jobs were warned of rows that the table had. Both were found by reading.

## Not done

- One huge file is converted by one core, and is resumed whole or not at all.
- A rerun fingerprints everything again, which is a whole read of the files.
- A node that is alive but stuck for another reason than its mount holds its batch for five minutes, and a second for each MB. Slow batches are not raced.

## Where the figures for sizing come from

For [the operators' guide](../docs/sizing.md). Its column for Hamburg is arithmetic on these.

| Figure | Source |
|---|---|
| Input is 0.22 of the text | A real night of 1 TB on 100 machines, at `36a4672`, loaded as 224 GB |
| Scratch and output peak at 4.0 times the input | The same night, where the disks probably capped it. It was 2.3 at a tenth of the size |
| A lead with its drivers: 1,075 to 1,452 MB | The same night. With little data on 1,000 nodes it was [501 MB](thousand-machines.md) |
| 2.2 TB published a night | The reference night's jobs, by arithmetic. Hamburg's 40% is its share of the nodes, and an assumption |
| Bytes for each split and file, and of the ledger | [Lists of splits](split-lists.md) and [manifests](manifests.md) |
| 1.6 GB for a conversion | A split of 256 MB, and five times that of text ([split size](split-size.md)) |

## When every node fails at once

`TestASpreadLoadOutlivesNodesThatDieOrHang` failed once: nodes had converted 3 of 40 files. By its logs, one node was killed and the paused one was the site's lead, so the site had no lead for 3 s.
The likely cause is that every node failed a task in that time, and then rested for 30 s while the loader did the rest. The rows were right.
Now, once some node has done a task, a node's first three rests are of 3 s, and the loader waits for those. A wrong mount, on which no node has ever worked, still costs no wait.
