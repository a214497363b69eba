# Five quick gains in ingest

## The problem, and how we knew

Each load is four writes to the global ledger, and several costs grew with the number of shippers. With 1,000 shippers of a file a minute, a `count(*)` took minutes.
A site that had been cut off held jobs for 3 s for each failed load. The 3,000th load of a partition cost many times the first. On 71 machines, all loaded bytes passed through eight nodes.

These five changes keep the design, and remove what grew. [The next design](site-ingest.md) has what binds after them.

## What each gave

All figures are single runs of `bench/ingest/run.py`, on four cores of a busy machine, with sites 200 ms apart. The shippers share those cores. "Before" is c29452b6. Every run's last answer was exact.

| Change | Command | Figure | Before | After |
|---|---|---|---|---|
| 1. A load passes over other loaders' commands | `live --seconds 90` | A load's median and slowest 1%, s | 14.4; 34.7 | 1.4; 2.8 |
| | | A job meanwhile, s | 208 | 3.9 |
| 2. A job passes over recent notices of later commands | `live --shippers 600 --seconds 70` | The jobs meanwhile, s | 78 | 14; 36; 2 |
| 3. An outbox is delivered in one write | `dark --shippers 32 --seconds 60` | From the return to the job's end, s | 178 | 26 |
| 4. A partition has an index of its files | `grow` | The cluster's CPU for the 200th, 1,000th and 3,000th load, ms | 71; 153; 1,310 | 56; 54; 56 |
| 5. Splits go straight to their holders | `bulk --rows 1500000` | MB that the voter, the lead and the busiest of 12 nodes wrote | 184; 271; 376 | 79; 80; 225 |
| All five | `live --seconds 90` | A load's median and slowest 1%, and a job, s | 14.4; 34.7; 208 | 1.3; 2.1; 3.7 |
| | `peak --sites 3 --shippers 96 --seconds 30` | Loads a second | 16 | 46 |

The first was measured alone. For the second, two builds without the first ran side by side, one of them with `recentFor` at zero. The fourth had the first beneath it, and the third had both, which do nothing for a backlog of failures. The fifth had all the others, which move no split.
The fifth changed no time here, since CPU bound both runs: 12.3 and 12.4 s, where the CPU needs 11.6. Its gain is on real machines, and was not measured there.

**A site with 400 shippers still does not recover from an outage.** In `dark --shippers 400 --seconds 90`, on cores that other work crowded, over 360 spools were still unloaded four minutes after the return, and the run was stopped.
Its shippers retry every second, with a patience of 3 s. A commit that pays a debt rewrites the table's head, so those go one at a time, at two or three a second at best. The rest time out, and each then needs two more such writes to record its failure.
A node's profile and stacks showed them waiting for their turns, and its outbox grew to 6,700 notices. The old code has the same writes, and was not run at that size. The [next design](site-ingest.md) takes the debts out of the head.

## 1. Other loaders' commands

A commit could end its command only if the site had no other open load. Otherwise a fifth write read and narrowed every other command, and lost its swap to theirs.

| Option | Outcome |
|---|---|
| Look only at the loader's own commands | Seven lines, and as fast. But a killed command would no longer end when another loader has brought its files |
| Put hashes of each command's debt in its open record | Not built. It needs a new field, to save one read |
| Let the commit always end its command, and the notice of success pay even so | Built. That notice reads the others' debts in one request, and writes only to those that it makes smaller |

A payment already says which debts it came after, so making it twice or late is safe. One thing is slower: a command that is killed after a commit which could not end it holds jobs for up to a minute, unless its own loader runs again.

## 2. Notices of later commands

A notice that takes 3 s goes to the outbox. Each delivery made every job start again, and then wait for an empty outbox.
A command's id has a version of the table, so it shows without a clock that the command began after a job's pin.

The first plan was to pass over every command that began after the submission. That would have been a wrong answer. A job may wait at the gate for hours, and a site that is cut off meanwhile would hide loads which the job would otherwise have read.
So a job passes over a notice only if its command began after the job's first pin, has not failed, and has been kept for under 10 s. Such a command might as well have begun 10 s later.

With the first change in place, no notice of the benchmark takes 3 s, so this one shows only without it. Two other tries to make notices slow failed. With 3,000 shippers, which four cores cannot serve, the shippers gave up.
With sites 1.7 s apart, the ledger never formed.

The mark of a delivery holds its earliest command, and a job reads back through the mark's earlier values. If etcd no longer has them, the job starts again as before.

## 3. One write for an outbox

A node now records up to a megabyte of one table's notices together, with only the last stage of each command. It halves a batch that is refused. It keeps 40,000 notices, where it kept 5,000.
Keeping just one debt for each loader on the disks was not built, since a batch merges them anyway.

## 4. The index

| Option | Outcome |
|---|---|
| Each node reads every list once, and remembers it | Not built. A site of 100 nodes would read each list 100 times, and again after each restart |
| Keys of their own in the ledger | Not built. Every drop, move and revert would have to keep them right |
| Hashes in the load's record, which each node indexes already | Built. They add about 70 bytes for a file, and go wherever the record goes |

Loads of over 15 files, and those from before, have no such hashes and are always read. A replacement and an heir read the whole partition.
Finding the hashes is still a scan of the table's, of about 20 for each load, so it will show beyond some 100,000 loads. The largest table that was tried had 6,000.

A random test compares the verdicts with those that the whole partition gives. It found one miss in the first version: the newest load of a folder was looked up only in the partition of that folder's own file.

## 5. Splits

`BeginLoad` names one holder for each split. The loader sends a split of over 1 MiB there, and uses its profile if that fails. At a site of eight nodes or more, the holder is neither the lead nor a founding voter.
A node that took a vote later is not spared, since the roster does not say so. To have the loader send all three copies was not built: it would triple what the loader sends, and the loader would have to pass over nodes that fail.
