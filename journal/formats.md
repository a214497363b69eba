# Formats that can grow

The manual is [docs/formats.md](../docs/formats.md).

## The problem

A review of 571efa79 showed three faults with two small tests. A node erased the fields that it did not know when it wrote a record back ([M1150](bugs/M1150.md)).
48 structs were CBOR arrays, so one more field in a `Pin` made its job undecodable, and listings that guard deletions then left the job out ([M1151](bugs/M1151.md)).
Most stored structs were keyed by their Go names. No test opened anything that an earlier commit had stored, and 571efa79 refused the folders of 99beb76.

## Keys

Today's names are pinned as tags. Numbering them, as the review proposed, would save some bytes, but would need a rewrite of every record, and of files that
are named by their hashes and signed. New fields take numbers, and one struct may have both.

The test of the keys type-checks the tree and follows the calls that store a value, which takes under 2 s. A list of root types, walked by reflection,
would miss the next struct that someone stores, and cannot reach unexported types from `house`.

## Arrays

| Option | Verdict |
|---|---|
| Make all 48 maps | A byte more for each field of every frame, report and sample, and new hashes for lists of sources and splits. Not built |
| An `UnmarshalCBOR` method on each | 48 methods, which embedding would promote, and the pure packages would import the codec. Not built |
| Let the decoder fit an array to its struct | Chosen. It walks the bytes only after the library has reported a mismatch |

So messages are the same bytes as before. A link's batch of four offers is 607 bytes in both, and took 7.2 to 7.6 µs to encode and decode at 571efa79, and
6.6 to 7.6 µs now (three runs each, on busy cores). Reports and samples keep their form, and were not timed.

The arrays in records that are written back (`Pin`, `Reading`, `Blob`, `Signature` and others) did become maps, and are read from either form. A longer array always has
its new element, so an older node could change no such record at all. A map with `omitempty` stops it only where the new field is used.

## Unknown fields

| Option | Verdict |
|---|---|
| Keep unknown fields, and merge them into what is written | No rule says which element of a changed list an old field belongs to. And a kept field may no longer be true of the changed record |
| Mark a decoded value, and refuse to encode it | Each type must take part, and a record that is built from another's parts loses the mark |
| Refuse every write of a transaction that has read such a record | One newer job in a listing would stop all others, and records also come from mirrors |
| Before a commit, read again the records that it replaces | Chosen. It is one function, and does not depend on how the record was read |

It costs one read at the nearest member for each write. Against a local etcd, the median load (begin and commit) went from 2.3 to 2.8 ms to 2.6 to 2.9 ms, and the
median job (submit and publish) from 0.48 to 0.56 ms to 0.51 to 0.56 ms, in three runs of 150. A site without a member pays a round trip.

A trap: builds between 99beb76 and 571efa79 wrote keys that 571efa79 skipped, such as `Count` in a load. They would now have looked newer, and frozen their tables.
We listed the stored keys at each of the 69 commits since format 3 began that touch a field of the ledger's, users' or policy's structs, and retired those that had gone.

## Who may pass over a record

| Caller | Now |
|---|---|
| `refuseIfRead`, `checkUnread`, `versionsInUse` (fates, burials, moves), `stakeOf`, `emptyTable`, `MovesFrom` | Fail on an open job that cannot be decoded. They passed over it |
| A drain's and a removal's list of outputs | Fails. It passed over |
| `ExpireInterrupted` | Keeps the record. It took it for expired |
| `refuseIfTable`, `LoadsKeptAt`, and `stakeOf`'s tables | Failed already |
| `UnclaimedPrograms`, and the keeper's lists of outputs, names and definitions | Pass over. They only propose, and the write that deletes reads the record itself |
| `Tidy`, `Expire`, `ReleaseReplaced`, `ForgetSite`, `OpenLoads` | Pass over a table, and so delete nothing of it |
| Listings for users, drivers and repairs | Pass over. They delete nothing |

## The label

571efa79 wrote a missing or damaged label anew, so that one bad sector would not keep a node down. That took any folder for the current format ([M1152](bugs/M1152.md)).
Refusing alone would have brought the first fault back, so the label now has two copies.

## Format 3

Between 99beb76 and 571efa79, every value in the ledger gained a checksum of its key. The rest was new fields, one more element in `Reading`, and eight keys that went.

| Option | Verdict |
|---|---|
| Read both forms for good | A value of format 3 looks just like one whose key has rotted, so the scrub would be weaker. Two writes also compare whole values in etcd |
| Upgrade only by `braid restore` | The operator must choose a node or have a fresh backup, and a member's database lacks its last writes |
| Each member rewrites its own database and log | Chosen. Revisions, indexes and terms stay, and the change is a function of the key and the value, so the members still agree |

Blobs and files are named by their hashes, which are signed. They keep the short form, and `decode` tries it when the long one fails.

Fields that format 3 lacks read as zero, as they did for 571efa79 in the first builds of format 4. So a load of format 3 does not say which folders it came
from, and the checks that go by that know less about it. A backup from before format 3 has the same first line and checksums. It is refused if it has a load, since those
do not decode; no real one was tried.

## The samples

We keep archives, of 120 to 170 KB each, rather than build old commits in the test. An old commit needs the git history, and its own DuckDB from the module proxy,
and it may not build with a later Go. What an archive cannot keep is a path or an inode, so `TestUpgradeInPlace` plays the same scripts with an old program, by hand.
It passed with 571efa79 and with 99beb76, the latter also after 2,100 more writes, so that its log had a snapshot.

The sample's program differs from its commit in one line, which dates the replacement a century ahead. Otherwise the revert could be tested for only a day.
The samples have no Iceberg or Delta table, no program, and no drained site.

## Code for earlier builds

The review listed code that serves only builds before 571efa79. Two of those places stay, since they serve what is stored, and not old programs: `DropColumn` refuses to
drop two columns that differ only in case, and a job's stored status may have no usage.

## An independent test

A tester (a model) who had not written this spent about 20 minutes on it and on [the rule for versions](one-duckdb.md), with real processes.

**A busy cluster of 571efa79.** It had five nodes at four sites, of which one site was drained to an heir and removed, and its ledger was then restored from a backup.
It had an Iceberg table, a Delta table, attached folders of CSV and Parquet, a table made in SQL, a program's output and a folder's night.
When its nodes were killed, five jobs were running (one a program), four were waiting, two loads were open, and a load that had failed without a quorum had letters in the outbox.

| After the upgrade | Result |
|---|---|
| Every table and output, and the jobs that were running | Right |
| Old request ids, of queries, of the program and of the folder | Found their jobs |
| Repeats of old loads, also of the removed site's files at its heir | Added nothing |
| An old loader that had been paused through the upgrade | Committed its rows once, and its job was right |
| The killed loader's load, and the one in the outbox | Held their jobs until they were repeated and forgone, as the changelog says. The steps of an upgrade did not say so, and now do |
| An attached file that was deleted while the nodes were down | Held its job |
| The next day's files and commits, and the next night | Ran, and were right |

One oddity stays. A repeated request on an attached table warns that the table "has changed since", which it did not do just before the upgrade.
The likely cause is that the first listing rewrites the attachment's record, and so raises the table's version. The job and its output are the right ones.

**The samples in five years.** Both tests passed on all three samples with Go's clock 1,827 days ahead in the test, in braid and in the S3 server, by the patch that
`with_clock` in `check/bugs/plain.py` makes. DuckDB's clock and the times of files were not shifted.

**The day after a restore.** A cluster that 571efa79 had restored was upgraded, restarted with its clocks three days ahead, and a table was dropped. All 12 files were there 65 s later.
With a whole day written into `ledger-grace`, that table's 6 went. In another cluster, the steps for a restore from too old a copy brought back a table and an output after such a step of the clocks.

## What each format added

From format 12 or less, each site moves its failed, open and interrupted loads from the ledger to its own log, with the notices in its nodes' `outbox` folders.

Format 15 adds whether a loaded file's rows recur and how its last line ends, whether an attachment doubts copies, and a grid of keys for a family's homes.

Format 6 adds series and slices. A release that does not know of them would keep their files for ever, even after their rows had been dropped.
Format 8 adds Iceberg's equality deletes, jobs' history, and the options `--format`, `--exclude` and `--comment`. A release that does not know
of them would read deleted rows and excluded files.

Format 7 adds the segments of SQL tables, lineage, grants and residency. A release that does not know of them would read a table
without the rows that were inserted, and would obey neither grants nor residency.

Format 9 adds records of backups, of sites and of the order of a table's writes, and a node's list of its earlier seats. A release that does not know of them would delete files that a backup needs, and could forget a site.

Format 10 keeps each job's name under one spelling, and adds the sizes of loaded text files and a backup's counts of files. A release that does not know of them would give a name's older output, and could load a grown file twice.

Format 11 adds a voter's note of its log's position, what each restore was made from, counts of what has expired, and a Delta table's zone. A release that does not know of them would let the note fall behind, and could trust an old disk.

Format 12 adds watermarks, copies by key, the column that divides an output, and hashes of each partition's files. A release that does not know of them would not wait for a stream, and would take a copy's rows for partial results.

Format 13 adds the sites' logs, merged loads and deletion vectors. A release that does not know of them would miss confirmed loads, and would read deleted rows.

Format 14 adds moves of SQL tables, Python functions, their environments, and a load's rejected lines. A release that does not know of them would delete an environment's files, and would read rejected lines as rows. A job's record also counts its probes' bytes.
In a site's log it also divides a loader's debt into pages, marks the debts of files that may count twice, and lets a cut name batches.

Format 16 adds a log's timelines and its receipts of confirmed loads, the drops that a site has missed, the range of a follower's file that each part holds, each Kafka sink's time, and the conditions of a write.
A release that does not know of them would trust a log that has gone back in time, and would let jobs finish without the loads that a restore forgot. A follower's state gains its files' identities, which it fills in when a round first meets each file.
