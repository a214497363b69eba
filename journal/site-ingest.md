# Each site owns its ingest

A load is confirmed by its own site, with no word to another. This replaced the outbox and the provisional pins, and is the only way in for `braid load`.

## The problem

[Five quick gains](ingest-quick-gains.md) removed the costs that grew with the number of shippers. What was left belonged to the design, in which the global ledger confirmed each load.

| Target | After the quick gains | What bound |
|---|---|---|
| A load takes 0.3 s | 1.3 s | Three writes in a row, each of two round trips |
| A job takes 1.5 times its idle time | 3.0 times | It waits for the open loads, and so for their writes. Then it needs two writes of its own |
| 300 loads a second on 32 cores | 45 on four | CPU: 50 ms in the cluster and 25 in the loader. At seven sites every member applies every write, and every lead judges it |
| No load fails at a dark site | All fail | The ledger is out of reach. Afterwards each repaid debt rewrites the table's head, so 32 loaders take 20 s to recover, and 400 keep timing each other out |
| A million loads take 100 MB | 7 KB each | One record for each load |
| A scan costs twice that of large loads | 20 times, at 6,000 loads | One split, one list and one signature for each load |

## What it gave

These are single runs of `bench/ingest/run.py`, on four cores of a crowded machine, with three sites 200 ms apart. The shippers share those cores. "Before" is 8f4f34e1, which has the quick gains. Every run's answers were exact.

| Command | Figure | Before | After | Target |
|---|---|---|---|---|
| `live --seconds 90`: 1,000 shippers | A load's median and slowest 1%, s | 1.33; 2.31 | 0.12; 1.89 | 0.3; 2 |
| | A job's median, beside its idle 1.05 s | 3.55 | 1.7 | 1.6, which is missed |
| | The cluster's CPU for a load, ms, and its kB on the links | 90; 8 | 62; 2 | |
| `peak --sites 3 --shippers 48 --seconds 30` | Loads a second | 31 | 61 | 300 on 32 cores |
| | CPU for a load in the cluster and in the loader, ms | 57; 25 | 34; 25 | |
| `dark --shippers 400 --seconds 150` | Failed loads, of 2,878 | All, [in an earlier run](ingest-quick-gains.md) | None | None, in 30 minutes |
| | From the return to the end of a job that waited, s | Not ended when the run was stopped, some 200 s later | 9.9 | 10 |

**CPU binds the peak.** At 59 ms for a load, 300 a second need 18 cores. That is a projection: neither 32 cores nor 30 dark minutes were run.
A node's profile is flat. A fifth of it is its end of the reads of etcd, and the members take 12 ms for each load.

A site with under 20 loads a minute publishes each at once, and the command waits up to 3 s for that unless the site is dark. So such a load still takes two round trips, although it is confirmed before them.
That keeps a script's next job from first waiting at the gate for a partition that has just been loaded.

## The design in brief

1. Each site runs a second etcd group, its **log**. Commands, open loads, debts and confirmed loads are there. A load is confirmed when the log has its commit.
2. About once a minute the site merges its new small loads into one **batch**, and publishes that in the global ledger as an ordinary load. Loads that are confirmed and not yet published are the site's **tail**.
3. A job pins a version of the global ledger, as now. Each site adds its own tail up to a position, the **cut**, which it writes once in its log. So the pin is final from the start.
4. An operation that could make a confirmed load wrong first has the site publish its tail and pause. That is a **barrier**. If the site is dark, the operation is refused by the site's name.
5. The site **folds** each closed hour's batches into one load with full splits.

Only the tail is new to the rest of braid. A published batch has an owner, a list, a signature and a fate like any load, so repair, drains, backups and retention keep their code.

## The site's log

It is package `voter` again, with another roster. So it has the seats, the marks that detect an old disk, the scrub and the steward. Racks take the place of sites in `seating`.
Its heartbeat is 100 ms, its folder is `<data>/site-log`, and its members avoid the lead and the ledger's voter.

| Nodes at the site | Voters | A write is confirmed when | It goes on without |
|---|---|---|---|
| 1 | One | That has synced it | Nothing, as before |
| 2 | Two | Both have it | Either node, while the ledger is in reach |
| 3 to 6 | Three | Two have it | Any node, and later a second |
| 7 or more | Five, in different racks if possible | Three have it | Any two nodes |

The ledger's record of each log has its members, and a compare-and-swap on it decides who may found the log or begin a new era of it. [The site's log](site-log.md) says how, and where that departs from the first design.

## The records

A *position* is the log's revision, whose high bits are its epoch. All keys below are under the table's id.

| In the site's log | Holds | Deleted |
|---|---|---|
| `load/ID` | An open load or command, or a confirmed load, as the ledger would have it. A confirmed one also has its position, the version of the ledger that it was judged against, and a short list of files inline | Once it is published, and no cut and no open job's pin needs it |
| `owed/run/ID`, `owed/by/LOADER`, `gone/ID`, `interrupted/ID` | What a command owes, what a loader's failed commands owe, and loads that were given up | When it is paid, settled or old |
| `ended/ID` | The proof that a command has ended, so that a late notice counts for nothing | Beyond the newest 16,384 |
| The head | The *gate*: whether the site has a grant, whether it is paused, and the *floor*, which is the oldest revision of the ledger that it may go by. Also its seals and `--through` times | Those, once they are published |
| `batch/ID` | A merged batch that has yet to be published, with its members' positions | Once it is published |
| `cut/NAME` | The position up to which the jobs with that pin read | When no open job has the pin |

| In the global ledger | Holds |
|---|---|
| `log/SITE` | The era, the epoch and the members |
| `intake/TABLE/SITE` | That the site may confirm loads of this table; the position that it has published; and whether it has been asked to pause, or has paused. The site's first load writes it |
| `load/TABLE/ID` | A batch or a fold: a `Load` with `Positions`, `Members` and, for a fold, its units. A quiet site's load is published by itself |
| The head's `FailedLoads` | The site's summary of its debts, as now. It serves status, alerts and the first look of the gate. The debts themselves leave the ledger |

A batch's list of sources names, for each file, the load that brought it and that load's range of rows. `braid loads` reads it, so users still see their own loads.

## A load

1. The command announces itself, offers its files, stores its splits and commits, with the same calls as before. Each of its four writes goes to the site's log.
2. The offer is compared with the site's view of the table (`tabledb/site_view.go`): the published loads, as the ledger's nearest member shows them, and the tail.
   The log is read first. A load leaves it only in a write that raises the floor to a revision which has the load, so the two leave no gap.
3. A *plain* load only adds rows, in the columns and types that the table has, at a site with a grant. Its commit is the confirmation.
4. Any other load needs the ledger: a table's first at this site, a new column, a wider type, a replacement, a heal. The node that commits it shuts the gate, publishes the tail, and has the ledger make the same checks.
   At a dark site it waits for `--patience` without shutting the gate, and then fails with the reason, which leaves a debt as any failure does.

The log has the ledger's keys and records, so the same code mirrors and indexes both. A site now has two clocks, the table's version and the log's position, and a command's id has one reading of each.
So a payment or a replacement shows what it came after without the time of day, and `LoadCommand.started` went.

| What changed in the building | Why |
|---|---|
| No record of a waiting load, and no copy of the columns in a grant | The committing node does the work itself, so its errors come straight back. Whether a load is plain follows from the table's head |
| The rivals of `commute.go` stayed, in the log | Commits that took turns would be limited to one in a disk's sync. The rivals were tested already, and now see only the site's own loads |
| Debts have no summary in the log | Each node mirrors them, and sums them up when asked. A payment guards only its loader's record, so many go side by side |
| A drop of a table, and an attachment, do not write debts | The site strikes those that are older than either, when it next reads them |
| A refusal, and an answer that all files are loaded, ask the ledger's leader if it is in reach | They are final, and a member may lack a `braid declare` or `retain` that has just returned. A load with a new file never waits for that |
| `--replace` has the site publish before it gets its id | Otherwise a batch could have both rows that it may replace and rows that came after it began |
| An open first load no longer holds its table's name | That took a write to the ledger. The commit checks the name again, and is refused if a job has taken it |
| A seal and `forgo` are fenced against late copies in the log | The log notes the ledger's last call about the table first, so a late seal still cannot undo a drop |
| `braid tables` and `braid loads` first ask every site in reach to publish | So they show a load that has just been confirmed. They lack a dark site's tail |

The publisher runs at the site's lead. It writes a table when the tail is a minute old, and at once for news that the gate goes by: a new partition, a seal, a watermark, a debt's beginning or end.
One write has all the batches that are ready, and guards the grant's published position, so two leads cannot publish a load twice. A dark site goes on merging, and returns with one write.

## How a job comes to include every confirmed load

The submission pins a version V of the ledger, as now, with each grant's published position. The job has a share at each site that has rows **or a grant**, and a share's input is "V, and this pin's cut".
The driver asks every site for its cut while the submission is being written. A site answers in these steps (`driver/cut.go`):

1. It reads its log through the log's leader, and waits for the commands that are open then and may have partitions which the job reads. It notes them in the cut's record, so a new driver waits for no later ones.
2. It waits while it has a debt in those partitions, and reports that as the job's cause of waiting. With `--allow-partial` it reports a shortfall instead.
3. It checks that its loads beyond V fit V. If one does not, it publishes its tail, and the job starts again.
4. It writes the cut unless that exists, with the position of its last load. Its share is its loads in V, and the loads of its log from V's published position up to the cut.

The job shows as running once every site that it must wait for has answered. Which sites those are is `concernOf`. Other sites map and send meanwhile, and **none of that work is lost when a dark site returns with new rows** that fit.

A job that waits at the gate pins and asks when the gate opens. The gate goes by what is published, which has all partitions, seals and watermarks within a round trip.

| The job starts again if | Or else |
|---|---|
| The site has written to the ledger since V: a first load, a replacement, a revert, a heal or a new column | It would lack a load that it had waited for, or that had paid a debt |
| A load was judged against a later version, and the table has lost rows or changed its columns since V | It could read both a dropped file and its second load |
| The tail begins a partition, and the gate would have held or warned the job with it | It would read one site's rows of a date that the others have not loaded or sealed |
| The tail has over 256 MB, and more than all sites have in its partitions in V | The plan might broadcast a table that has become large |
| It has had to wait for another site, and a load has failed here meanwhile | It would finish without that load ([M2202](bugs/M2202.md)) |

It does so once for each site, unless it has waited for a debt. The job's record keeps the log's position at that moment (`Job.Overtook`), and the next cut may end before a load that does not fit, if that load is later.

### What changed in the building

- **The design shortened a cut at once, and started again only for a debt.** A site that is asked late cannot tell whether a replacement began before the submission, or paid a debt that has gone. So the first answer is all or nothing.
- **The design had overlooked new partitions in a tail.** The gate has not seen them, so the site runs the gate's own judgement on V with and without its tail. It does that only if the tail begins a partition.
- **A cut is named after the pin, not the attempt,** since an attempt that reads at an heir or from another copy must have the same input.
- **A site with a grant writes its cut even if it has no tail.** Without a record, a new lead could not tell an empty cut from one that was never made, and a second stage might read more than the first.
  The write stays inside the site, and is made while the driver plans. A site without a grant writes nothing.
- **A watermark's cutoff is now always in the plan** of a table with a grant. It used to be left out if no row was that late, which only the tails could tell.
- **A failure no longer waits for a dark site.** No share is mapped before its cut, so the rows that failed are the job's input whatever that site answers. `FailedAhead` went with that.
- **The gate's 5 s of quiet for a late site** go by that site's log, since the ledger hears of a second load into a partition only a minute later.

### Why that is exact

- **No confirmed load is missed.** Take one that was confirmed before the submission. If it was published by V, the pin has it. Otherwise it is plain, since others are published before they are confirmed. So its site had a grant in V, and has a share.
  It lies after V's published position. It lies before the cut, because the site read through its log's leader after the submission, and no cut ends before the position of the site's first answer.
- **None counts twice.** V has exactly the loads up to its published position, since one write moves both. The share adds only later positions. A later batch is not in V.
- **The input never changes (rule 1).** The cut is written once, and the log keeps the loads before it while the pin lives. A new lead or driver finds the same cut. If a new epoch has lost it, the site makes no other, and the job starts again.
- **It is a state that the site really had:** a prefix of its log. Sites load independently, so any mix of their prefixes is a possible state of the table. No clock is involved.
- **No failed load is missed.** A command is in the log before it searches, and step 1 sees it or its debt. A loader that reaches no majority of its site is refused, and says so. That is today's limit ([M620](bugs/M620.md)).
- **The plan holds for rows that the planner has not seen.** It uses statistics only to choose, and each site prunes its own splits. [The prototype](#what-was-tried) tested that.

An output records its cuts. It is stale only if a site has later positions in what it read, so the batch that publishes rows which it already has does not make it so.

## What needs the whole cluster

| Operation | Barrier | If a site with a grant is dark |
|---|---|---|
| A plain load, a seal, `--through`, `forgo` | None | It works there |
| A new column, or a widening that is exact for all values | None, since older splits are read in their own types | It works elsewhere, and waits there |
| `--replace`, `revert`, a heal | At its own site | It works elsewhere, and waits there |
| A widening that depends on the values; dropping a column or a table; residency rules | At every site with a grant | It is refused, and names the site |
| Dropping a partition or a load; `--sites` | At every site in reach | It drops what is published, and says that the site's unreported loads stay |
| Retention | None | It goes on. The tail expires when it arrives |
| A backup | At every site in reach | It goes on, and names the site whose newest loads it lacks |

A barrier is two writes to the grant. The operation marks it as asked, and the site answers by publishing its tail and marking it as paused. The operation's own write guards the answer, and lifts the pause.
A pause that is not used within 12 s is lifted by the site, by a write that makes that guard fail. So a site that goes dark while paused cannot load that table until it returns. The window is a second or so.

Two checks can no longer be made before the answer (`tabledb/afterwards.go`). Both leave a debt that holds jobs until `braid forgo`, and lose nothing:

- **A file that two sites confirm before either has heard of the other's.** A site compares its log's loads with what other sites had published earlier, before it trims them and before it answers a job. The debt names both loads.
  If both are still in tails, only a job's driver sees them, since each answer has hashes of the cut's files. It has one site publish, and starts again (`driver/twins.go`).
  At first only the lead compared, after publishing, so a job in between counted the file twice ([M3652](bugs/M3652.md)).
- **A file that a dark site passes over as loaded, though its rows have been dropped meanwhile.** A site that reaches no majority of the sites notes the partitions in which it passes over published files.
  If a drop has gone on without the site since, those that it touched are owed. The design had the files become their loader's debt, which needs a record for each command.
  A site notices that it is dark only after some seconds, and an offer with both old and new files is not noted before then.

## Folds, slices and copies

A batch concatenates its members' splits by partition, and a fold concatenates an hour's batches. Neither sorts, so each member and each batch is a range of rows. The fold is published as a heal is:
one write ends the batches and adds it, so older pins keep the batches and nobody takes the fold for new rows. Loads with other options or columns are not merged with each other, and a replacement is never merged.

A unit of a slice or a copy stays one partition of one batch. A fold lists its batches' units, and `DivideLoads` gives a share the ranges that no slice covers, as a mask on a split.
So no fold retires a slice or sends a byte over a link. The tail is in no slice. [Publishing and folds](publishing-and-folds.md) has the rules, the figures, and what changed in the building.

## Backups, restores, drains and old disks

- **A backup** has no site's log. Its barrier puts all confirmed loads in the ledger first, and it holds their files as now.
- **After a restore** a site sees the new era before any node uses its log. It keeps the unpublished loads that were judged against a version which the restored ledger has.
  Any other might double a file that has come back, so it is forgotten like all else since the backup. It becomes a debt if the restore was from a member's own copy, or came before the load.
- **A node's drain** moves its seat through the steward, and pauses the site once, so that every later commit sees the drain. The proof that its files are elsewhere also asks the log which loads are alive.
- **A site's drain** begins with a barrier that ends its grants, and then moves published loads as now. Its removal asks its log for open commands and debts.
- **A forced removal** gives the tail up with the site's other rows. The debts that it had published stay as warnings.
- **A file's fate** is the log's to tell until its load is published or merged. A load that neither the log nor the ledger knows is kept (rule 6).

### Lost logs

A member with an old or empty disk gives up its seat, as in the ledger, and the others replace it. If most voters are lost for good, the site starts a new epoch from a copy that may lack writes.
Before any node uses that, it records an unknown debt for each grant. That covers all partitions, since a load may add to an old one.
Jobs wait until the operator has had the shippers load those files again, and has run `braid forgo`.
Before, such a site's lost rows were known by name, so this is the design's real price: at most a minute's loads, or an outage's, are known only by their time.

## The migration

Existing loads stay as they are, with no positions. At its first start in the new format, each site founds its log. Before any node may use it (`sitelog/epoch.go`):

1. Its debts and interrupted loads are copied from the ledger, and its open loads become debts, since an upgrade stops every node. They are then deleted there. A mark for each table keeps a crash from copying twice.
2. The notices in its nodes' `outbox` folders are applied. Fewer nodes may be silent than a notice had copies, and those apply theirs when they return (`node/outbox.go`).

Open jobs with a provisional pin go back to the gate.

## What is deleted

- `storage/outbox`, with its pointers, its survey and its catching up; `Notice.Delayed`, `Recent` and `Due`; the keys `delayed/`, `begun/`, `sealed/`, `rival/` and `owed/` of the ledger.
- `ledger/provisional.go` but for `Hear`; `Job.Provisional`, `FailedAhead`, `NoticesSeen`, `NoticesDue`, `Awaited` and `Outdated`; `mostInquiries`.
- In `driver/owed.go`, all but `concernOf`; the gate's wait for open loads (`late_loads.go`); `load_trips.go`.

## Options that were rejected

| Option | Why not |
|---|---|
| Keep the ledger, and batch each site's writes | It would raise the peak, but a load still crosses the links three times, and a dark site still fails |
| Three synced files in place of consensus, as in the outbox | Two loaders could both confirm one file. Its pointers and witnesses are a weaker consensus, with two races ([M3260](bugs/M3260.md), [M3266](bugs/M3266.md)) |
| The lead's memory and a log file | Two leads may exist (rule 7) |
| Have every site publish before each pin | It is simpler, but adds a round trip and two writes to each job, about 1 s. And no job could work ahead of a dark site, which now always returns with rows |
| Pin provisionally, and start again if a site has a tail | With 1,000 shippers every site always has one |
| Keep all of a site's loads only in its log | Every planner, drain, backup and drop would need each site, and a lost site would take the record of its loss with it |
| Publish each load's record, many in a write | The ledger still grows by 7 KB for each |
| Fold only along the slices' edges | One lost slice would void its neighbours, and the copies that they share a fold with |
| Sort while folding | It would prune better, but members and units would be no ranges |

## What was tried

**The riskiest assumption is that a plan holds for rows that the planner has not seen.** If it did not, each dark site's return would restart every job.
So the planner's tests were run with false statistics: each site seemed to have one value in each column and no NULL, and every third table seemed empty (`world.spread` in `plan/world_test.go`).
All 300 random queries and the 22 of TPC-H gave DuckDB's answers. That does not cover the driver's choice of sites, nor slices. A rule that ever relies on bounds must now leave out tables that have a grant.

**A site's log would be fast enough.** Before anything was built, a cluster of one site and three nodes stood in for it, since that has just such a group. It gave 0.09 s for a load, and 41 loads a second at 59 ms each in the cluster.
The shippers share their DuckDB children, so a `braid load` from cron costs about 100 ms more than any figure here.

**The first offers against batches read every batch's list.** A load's CPU grew from 56 to 135 ms within 3,000 loads, until `merged_index.go`. Its first version could end a node ([M3650](bugs/M3650.md)).
