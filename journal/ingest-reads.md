# What a load reads

At a site of 100 machines, loads and `braid doctor` [timed out reading other loads' lists](warehouse-at-size.md#the-day-failed). This entry finds why, and then measures again the targets that [the last entry](ingest-at-its-limits.md) missed.

## The second wall

The guess was that the lists came from the global ledger. That was half of it. There were three causes, and the first two were found by reading.

1. **Every read of a list of splits asked the whole site.** A node asked the lead where the file's hash was. The lead keeps no catalog of synced files, so it asked every node and waited for the slowest.
   The doctor and a repeated load did that for one load after another. A merge of 512 small loads did it 512 times, and has a minute. One that fails publishes its loads one by one, which would explain partitions with thousands of them. The run's logs were gone, so that is not shown.
2. **Each load that waited for a publication read the ledger every 5 ms,** for up to 3 s. A new partition is published at once, so at the top of an hour all of a site's loads wait together.
3. **An offer read dozens to hundreds of other loads' lists of files, with one request each.** A folder that no longer has a loaded file may have been written again, so the index chose loads by their folder, and by every path in it. A hundred machines had folders of one path.
   A file that was sent again from another folder had the whole partition read.

| Change | Its own gain |
|---|---|
| A list is read from a node that it was dealt to. The deal depends only on the load, the hash and the site's nodes, so any node can compute it. The lead is asked if that fails | No question to the lead for 20 lists at a site of six, also with a node down. Before, each list that the reader lacked cost one |
| The doctor and the search for lost splits read 32 lists at a time | Not timed by itself |
| A node's waiting loads share one read of the ledger, every 10 ms | At most 100 reads a second for each table, where each load made up to 200 |
| One file that has left the folder is looked for by itself, from the newest load on. A folder's other paths are looked up only if another site's load shows them | The first row below |
| Short lists are read 256 to a request, and kept decoded | The second and the last row |
| Only a file with new bytes can have the whole partition read for a moved folder | The third row, which the batching alone would also have given at this size |
| Loads of more than 15 files are sifted as batches are, so a node reads each one's list once | Not timed by itself |

`TestAnOffersReadsDoNotGrowWithItsPartitionsLoads` counts one offer's requests to the ledger and the log, at a node that has read none of the lists:

| The offer | Before, beside 10 loads | Beside 120 | After, beside 10 | Beside 120 |
|---|---|---|---|---|
| 60 new files, with `--append` | 17 | 127 | 7 | 7 |
| A repeat of all the files | 14 | 124 | 4 | 4 |
| One file, sent again from another folder | 14 | 124 | 4 | 4 |
| `--replace` | 29 | 131 | 19 | 11 |

A repeat of a whole partition and a replacement still decode all its lists, and take one more request for each 256 loads. The tests that compare the index's verdicts with those of all the files still hold, on random offers.

Two options were rejected. A small load's list of splits could lie in its record, but that adds a stored field and grows the ledger. The lead could list all owners first, but it is the machine that was overloaded.

With these changes and those to the connections, the day of [the run on 250 machines](warehouse-at-size-again.md) passed. It does not tell the two apart.

**What a load still asks.** A trace of 236 loads gave some 15 reads of the ledger and 35 of the site's log for each, and five more of the ledger for the lead's sweep. None grows with the table. Four of the 15 only check the table's name.

## The peak, on 32 cores

`run.py peak --seconds 15` has 224 shippers at seven sites, 200 ms apart. It ran three times on a machine that ran nothing else, in turns with c29452b6, which had the same shippers built on its own code. Every answer was exact, and no command failed.

| Build | Nodes at a site | Loads a second | A load's median, s | CPU for a load in the cluster, ms | In the loader |
|---|---|---|---|---|---|
| c29452b6 | 1 | 18, 42, 36 | 4.9 to 10.5 | 225 to 347 | 39 to 72 |
| Now | 1 | **418, 300, 390** | 0.5 to 0.7 | 36 to 43 | 25 to 30 |
| Now | 3 | **249, 223, 269** | 0.6 to 0.9 | 69 to 72 | 25 to 29 |

The host withheld cores during the old build's first run, and the new one's second.
**The target of 300 is met with one node at a site, barely so in the worst run, and missed with three.** CPU binds both: the loads times their CPU are 22 to 25 cores, over a time that includes the shippers' start. Two fifths or a quarter of that is the loaders, which would run on other machines.
Three nodes double the cluster's share, since each split and list is stored three times, and each write to the log is applied three times. Fewer requests for a load would be the next gain.

`run.py live --seconds 60` has 1,000 shippers of a file a minute, in the same three runs:

| | The runs | Target |
|---|---|---|
| A load's median, s | 0.08, 0.08, 0.07 | 0.3 |
| The slowest 1%, s | 0.85, 0.86, 0.78 | 2 |
| A job's median over its least idle time | 1.07, 1.28, 1.26 | 1.5 |

So the earlier 1.6 times came from sharing four cores with the shippers. No change of this entry is shown to have moved it.

## The return of a dark site

A run of 100 dark seconds, with the debug log, took 7.4 s from the return to the job's end:

| Seconds | What happened |
|---|---|
| 0 to 0.9 | The links came up |
| 0.9 to 6.2 | **The gate gave the site 5 s of quiet,** as it does one that catches up by several commands |
| 6.2 to 7.4 | The pin, the cut, the tasks and the answer |
| Meanwhile, 1.9 to 3.8 | The lists of six batches were copied to a second site, eight at a time. Half an hour has 70 |

**The benchmark had hidden a worse wait.** Its shippers stopped 5 s before the return. Real ones never pause, so the gate would have waited for its limit of a minute.
A site that was only out of reach, and has loaded for a minute without 5 s of quiet, now holds no job: it has had all the time that the gate would give it. One that was down, or that also lacked the job's date, is waited for as before.
The benchmark's shippers now go on, and the lists are copied side by side.

### The third run of 30 minutes failed too

It had three cores, 400 shippers and a file every 20 s. The dark half hour was steady, at 1.5 to 1.8 cores in the cluster, and the largest node grew to 680 MB. The job passed the gate within 3.6 s of the return.
Then the site collapsed, commands failed, and the job had not ended when the run was stopped after four minutes. No answer was checked.

Half of a node's CPU went into decoding the 70 batches' lists, which a site compares with only once they are published. There were two causes:

- **The first change of this entry had a bug.** It added each file's folder to its batch's hashes, also where that is zero. A notice's file has a zero too, for the bytes that have yet to be read. So every notice decoded every batch of its partition.
  No test counted a notice's reads, and one now does. The figures on 32 cores, and the run on 250 machines, had this bug.
- **Each open command decoded each new list for itself.** They now share one reading, which outlasts a command that gives up.

### After those fixes

There was no time for a fourth run of 30 minutes, so **that target is still not shown to be met.** These had 400 shippers on three cores, at f58e28bd, and exact answers:

| Dark | Files | Failed commands | A load's median and slowest 1%, s | From the return to the job's end, s | The largest node |
|---|---|---|---|---|---|
| 720 s, a file every 20 s | 15,797 | None | 0.14 and 4.8 | **5.2** | 409 MB |
| 45 s, a file every 14 s | 1,998 | None | 0.27 and 3.3 | 19.3 | 184 MB |

The second site had loaded for less than a minute, so the gate gave it the rest of one. That follows from the rule, and misses the target for a site whose shippers have just begun.

**The first run does not test the fixes of the collapse, since that site did not publish in the 70 s after its return.** Both of the publisher's rounds ended with "the ledger did not answer". Loads and jobs went on, by the site's log.
The cause was not found. The ledger's steward was at that site shortly before the cut, and had just added a second member there. The run of 45 s published within 6 s, and the earlier build published after its 30 minutes. That build lacked [the limits on handshakes](handshake-storm.md).
A stall like this would keep the site's seals from the other sites, and refuse barriers. `BRAID_LOG=debug run.py dark --seconds 720` is where to begin.

## Attached files

**A job on one hour among a million files would still miss its 2 CPU seconds,** for the [three reasons](ingest-at-its-limits.md#attached-files) that were known. Removing them changes what a listing records and what the gate sees, which was too much for the time left.
A million cannot be tried either: attaching 24,000 small Parquet files had not ended after 1,140 CPU seconds in DuckDB. That is at least 47 ms for each, or 13 hours for a million.

A change that was tried lowers the cost of each listed file. It hashes a file's id once, where a listing did so at every step, and opens each name through its own directory.
In one run of `run.py attached --totals 4000`, the node's CPU for the job fell from 0.38 to 0.23 s, and all CPU from 0.94 to 0.71 s. The second build also had that hour's other changes, among them quicker starts of processes.
[It](ingest-reads-listing.patch) was not applied, since the tests of `run/attach` did not finish in time. Those of `source/origin` passed.

## A scan after small loads

`run.py grow` used to compare two different queries, and only the first run of each. It now runs one query three times on each table. This is one run on one core, with 2,500 loads in batches, and no fold:

| Table | Seconds | CPU seconds |
|---|---|---|
| One large load | 0.30, 0.26, 0.28 | 0.16, 0.11, 0.12 |
| The small loads | 0.38, 0.35, 0.41 | 0.17, 0.21, 0.17 |

That is 1.3 times the time and 1.4 times the CPU. The scan straight after the loads took 1.2 s and 1.0 CPU s, probably for the loads that were not merged yet.
At this size a job's fixed costs are most of the time, so **it says little of a million loads, which were not measured.** Those would take over four hours at one node.
