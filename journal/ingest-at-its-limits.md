# Ingest at its limits

[The sites' logs](site-ingest.md) had been measured for 150 dark seconds and 15,000 loads. This entry runs the longer cases, and says what broke.
All figures are single runs on four cores of a crowded machine, which the shippers share with the nodes. Repeats of one build differ by about 15%. "Before" is 8d987caf.

## A dark site that never recovered

The first run of 30 dark minutes, with 400 shippers of a file every 20 s, shared its cores with builds and tests, and fell behind. It never recovered, even when the cores were free. At its end the three nodes had 7.6, 4.9 and 1.8 GB, and hardly any load succeeded.
Commands that run out of time leave open loads, and several costs grew with the number of those. So more commands ran out of time.

| What grew | With | The change |
|---|---|---|
| Each commit decoded the list of every earlier open load, to find its rivals. That was two thirds of the heap | Open loads | A node keeps a few hashes of each load in the log, and reads a list again only if one of those is offered |
| Each commit read and verified the list of every load that had come since its offer | A command's duration | The same hashes |
| Each success read the debt of every other running command | Open commands | An open load's record has hashes of what its command owes |
| Each version of the log sorted all open loads again | Open loads | The changed ones are merged in |
| A node followed the log by one request for each write, and each reader that waited made its own step | The rate of writes | One request reads 32 steps, and a reader goes to the newest version for all who wait |
| A reader that ran out of time left the next to list every key, twice | The tail | The node keeps its place |

`run.py peak --sites 1 --nodes 3 --shippers 400 --seconds 25` keeps 400 commands open:

| Build | Loads a second | The cluster's CPU for a load, ms | The slowest 1%, s |
|---|---|---|---|
| Before | 33 | 81 | 21.1 |
| With the first change and the last three, in two runs | 38 and 33 | 68 and 75 | 11.4 and 12.8 |
| With the second and third too | 44 | 52 | 10.0 |

The profile is then flat: a quarter of a node's time is system calls. A limit on the commands that a node admits was considered. It was not needed once no cost grew, and would have been a sixth way to wait.

Two more things would have missed the target on the site's return. Both were found by reading.

- **A job read the tail load by load,** which is 36,000 splits after half an hour, although the site had merged them. A cut now names the batches that exist when it is made, and the job reads those in the place of their members.
  It must never read the members instead, since a lead that took over would then number its tasks otherwise. So a cut whose batch is lost starts the job again, as one with a lost load does.
- **No merge began while the publisher waited for the ledger,** which it does for 30 s at a time. That capped a dark site at 17 merged loads a second. Merging now goes on meanwhile.

### The second run failed too, and later

With those changes the site kept up for 29 minutes, beside the same kind of other work. Its nodes had about 550 MB each after 17 minutes. Around its return, while a build took the cores, some commands ran out of time, and it fell behind again.
Two nodes grew to 6.6 and 3.4 GB. The job had not ended when the run was stopped, five minutes after the return, so no answer was checked.

The heap showed one more cost. **To record a failure, a node read the list of every load in the tail,** since each of those might have paid the debt. A failure is now compared only with the loads whose hashes show one of its paths.

There was no time for a third run of 30 minutes, so **that target is not shown to be met.** A run of 330 dark seconds, with a build on the same cores throughout, gave:

| Failed commands | A load's median and slowest 1% | The largest node | From the return to the job's end | The job's files |
|---|---|---|---|---|
| None, for 6,442 files | 3.9 and 26.8 s | 259 MB | 20.4 s, for a target of 10 | All, each once |

So the site fell behind and recovered. Neither change for the return has been timed by itself. A node's memory still grows with the tail, by roughly 15 kB a load.

## The other targets

| Command | Figure | Target |
|---|---|---|
| `live --seconds 80` | A load takes 0.12 s, and 0.92 s for the slowest 1% | 0.3 and 2 s |
| | A job takes 1.75 s at the median of eight, from 1.1 to 2.3, and 1.10 s when idle: **1.6 times, as before** | 1.5 times |
| `peak --shippers 56 --seconds 20`, at seven sites | **57 loads a second,** at 38 ms in the cluster and 27 in the loader | 300 on 32 cores |

CPU binds the peak, so 300 a second would need about 20 cores. That is a projection, since 32 cores were not run. One site of three nodes took 44 a second, which is its seventh of the target, so nothing serial inside a site stands in the way.
The job's extra time was not broken down. It waits for open loads, reads a tail of some 130 splits at each site, and shares its cores with the shippers. `run.py bulk` was not run.

## A million loads

Real processes would need seven hours. `bench/ingest/million` runs the real ledger, log, batches, publishing, trimming, folds and offers in one process, with 143 loads in a batch and a fold and a partition for each hour.
Its splits have no bytes, its lists lie in memory, and only two loads of each batch pass through the log. The others are copies, each with its own file, id and signature.
So it shows the ledger's size, a node's memory for the table, and the cost of judging and recording a load. It shows nothing of scans or disks.

**Its first run found a cliff.** Its files are named after their shipper and minute, so each name recurs in every hour. A node remembered each folded file's name, and read a fold's whole list again if an offer had that name.
A load cost 2.3 ms at 1,000 loads and 18.8 ms at 10,000. Outside an offer's partitions a name means nothing, and nor do most of the sampled rows. So a node now keeps five hashes for each file there, in place of thirteen.

| After | The ledger's keys and values | A load's CPU | A new node's first load | What that node then keeps |
|---|---|---|---|---|
| 144 loads | Under 0.01 MB | 3.2 ms | 6 ms | 2 MB |
| 10,127 | 0.02 MB | 2.9 ms | 0.1 s | 2 MB |
| 100,132 | 0.13 MB | 3.5 ms | 0.7 s | 5 MB |
| 1,000,089 | 0.78 MB, with 148 records of loads | 4.1 ms | 4.7 s | 21 MB |

That is the offer and the commit alone, so the growth of 0.9 ms is under 2% of a whole load. A node that has run throughout also keeps the larger set of hashes for each fold, which is some 50 MB more by computation.
**A scan after a million loads was not measured.** Its last figure is 2.6 times the CPU of one large load, at 15,000.

A name or a row that every file of one partition has still makes each offer go through that partition's folds. That was not measured.

## Debts in pages

CI failed since `TestManyFailedCommandsOweNothingOnceEachHasBeenRepeated` ran past 120 s under the race detector. One record had all that a loader owed, and each failure or payment encoded it, decoded it twice as a check, and decoded it again in the mirror.
A record now has 32 parts, and the summary's list of partitions is remembered. The test's CPU under the race detector went from over 70 s, at which it was cut off, to 39 s, and to 30 s with the changes above. Each change still copies the loader's parts in memory, of which there are at most 2,048.

One record for each partition was the other option. A node would then list thousands of keys after each payment.

## Attached files

`run.py attached` gave 0.72 CPU seconds for a job on one hour among 1,000 files, and 1.41 among 12,000. **A million were not reached, and would miss the target of 2 s.**
Both runs lie within one day, so each job listed every file, at about 0.06 ms each. Making and attaching 11,000 more small CSV files took 90 s, so a million would take hours.

Three things stand in the way, by reading:

- A listing passes over whole days, and always takes the newest two. At 1,000 files an hour that is up to 48,000 files, or 3 s.
- One listing is one load, with one list of files and one of splits. A job decodes both whole, whichever partitions it wants.
- A listing that finds a new file reads the lists of all the others, to compare it with them.

The remedy is to narrow a listing by hours, to record it as one load for each date, and to compare new files by the hashes that folds use. None of that is built.

## Grants

The design gave a grant back after an idle week. That gains nothing: a job waits for a site that has or had the table's rows whether or not it has a grant. And a site that loads weekly could then not load in the dark.
A grant does harm only at a site that has no rows and that `--sites` leaves out, since every job still waited for it while it was dark. Such a site now gives its grant back within 20 s.

## Smaller things

- `braid status` is about one job, so `braid doctor` shows the logs: each site's members and its unpublished loads. It warns if one has waited for five minutes.
- The drop of a table with 131,073 partitions parsed each name several times, for records that end with the table. Without that, one try takes about 2 CPU seconds in a test's process, where the drop took 6.4. The rest is encoding the one record that names them all, and checking that it decodes.
