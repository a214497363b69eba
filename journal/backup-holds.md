# Keeping the files that another copy of the ledger names

## The problem

Rule 6 deleted a file once the ledger called its owner dead, on the ground that death is final. A restore undoes it. Testers showed that on real processes for a backup
([X1](bugs/X1.md), [Z1](bugs/Z1.md)), and for the second site of two ([T4](bugs/T4.md), [Z9](bugs/Z9.md)). Every table that dbt rebuilds at night was lost by a restore on the next day.

## Options for backups

Only the last was built. The others were ruled out by reading, so they have no measurements.

| Option | Why not |
|---|---|
| Keep manifests beside the parts, and adopt them after a restore | It finds the newer version of an output, but cannot tell whether that was ever published. It does nothing for dropped rows |
| Delay every deletion by 8 days | Every cluster pays eight nights of disk, even one with hourly backups or none |
| Keep the records while a backup is older than their death | Every place that drops or forgets needs the rule, and `braid drop` would not drop |
| Read the owner's fate at the backup's revision | Etcd would have to keep 8 days of history |
| Spare every owner that began before the backup | With regular backups, whatever dies between two is older than both, and is never freed. Its record, with the time of its death, is gone |
| **Store a list of what the backup names, and consult it in `Fate`** | Chosen. Every deletion of an owner's files already goes through `Fate` |

The list has two hashes of eight bytes for each output and load: its id, and its id with its manifest or its partitions. So 100,000 owners take 1.8 MB of the ledger.
An owner that is listed and has changed keeps all its files. Naming single files would free part of a load sooner, but each backup would have to read every list of splits at every site.

Three things were not in the first sketch:

- **The list must match the copy, and etcd does not say at which revision a snapshot was taken.** A listing before it and another after it miss an owner that came and went in between. So the node lists once, and then goes through the writes up to the snapshot's first byte.
- **The node does not know that a backup was saved.** The client's disk may be full, and the operator then has only the last one. So the client confirms, with `BackupSaved`. Until then both hold.
- **A restored ledger has its own backup's record only as begun.** That record has no list, so it holds all but the jobs submitted since the restore, until the next backup.

Eight days allow a weekly backup with a day to spare. Without a bound, one backup that was tried once would hold that day's data for ever.

## Options for the second site

The keeper could wait for the second site before it drops a replaced output. But a drop by a user, retention and a move would each need the same, and are writes that the second site may lack too.
So `Fate` waits instead, until the second site has the revision at which it read. It waits three seconds at most, and then holds the synced files, so that scratch still goes while that site is down.

With three sites or more there is no such wait. A write is at two sites when it commits, so one site's loss needs no restore. A member that had stalled can still be restored from after two sites are lost.
It may then name deleted files, and the newest backup is the copy that is sure to be whole.

## Slices

Slices are not held. They are dropped to make room, which a hold would defeat, and a job that finds a slice's files gone reads the rows.

## What it costs

- Disk: what was there at the newest backup and has been dropped since. With a backup each night, that is one night's drops and replacements.
- A backup takes three writes and one for each further 32 KB of its list. No file is deleted between the first two.
- Each judgement of a committed or dropped load takes one more read at the nearest member. Of two sites, any judgement may also take one call to the second.
- Of two sites, nothing but scratch is freed while the second is down, until it is back or removed.
