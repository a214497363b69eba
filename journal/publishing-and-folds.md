# Publishing a site's loads, and folding them

A site confirms loads in [its own log](site-ingest.md). The ledger must still come to have them, and before that it had a record of 7 KB, a list and a split for each.
A million loads would have taken 7 GB, and at 6,000 a scan cost 20 times that of one large load. This entry says when loads are published, how they are merged, and where that departs from the first design.

## When a load is published

| The site has | It publishes |
|---|---|
| Fewer than 20 loads of the table in the last minute | Each load at once, as it is. Its command waits up to 3 s for that, unless the site seems dark |
| A seal, a `--through`, a debt's beginning or end, one of a partition's first three loads ([M3670](bugs/M3670.md)), or a watermark that passes an hour | Its whole tail at once |
| A load of over 256 files or 64 splits | The same, since that load is not merged |
| Any other load | A batch after a minute, or after 512 loads, or once none has come for eight of the usual gaps |

The design had every load wait for the minute. But most sites load seldom, and their users list a table or seal it straight afterwards. Saving up gains them nothing.
The last rule keeps the end of a night from waiting: at a steady rate, one gap in 3,000 is that long.

## A load that needs the ledger

The design left such a load in the log as *waiting*, for the publisher. Its refusals would have had to travel back through the log, and later loads be compared with one that might never come.
Instead the node that commits it shuts the site's gate, publishes the tail, and writes the load with the old checks. If that node dies, the lead has the ledger decide, by a write to the grant that either finds the load there or keeps it out.
The price is that the site's other loads of that table wait for one write, or for 12 s after a crash.

## Barriers

An operation marks the grants as asked, each site publishes its tail and marks its own as paused, and the operation's write opens them again. The pause has no owner, so any operation may use it.

- **The barrier is in the loop that retries a change** (`tabledb/barrier.go`). A change only says that it needs the pause, so a widening gets one whether it comes from a load or from a listing.
- **`--sites` goes on without a dark site.** The design refused it, but it is how an operator has jobs do without that site. The site's loads are then as if they had come just before.
- **A drop that cannot reach a site keeps the table's wider types,** since that site may have loads in them.
- **A drop first has the sites publish, and then reads the version that it is for.** A late copy of a drop spares all that came after its version, and a tail would have seemed to.
  The first idea was to go by the version that each load was judged against. But a load that follows the read is judged against that very version, so a late copy would have dropped it.

## Batches and folds

Both are one function (`tabledb/merge.go`). It concatenates rows by partition, and notes beside each source which load brought it and which rows are that load's.
A split of 4 MB or more is kept as it is, and only gets a second owner. So large loads save records too, and the lead rewrites only what is small.

A fold takes the loads of one closed hour if there are eight, or any 128 of an open one, once they are three minutes old. It lists the units that it was made of.
If slices cover only some of those, a job reads the others from the fold by row numbers.

| Case | What happens |
|---|---|
| `drop --load` of a member | Its site's lead writes the batch again as two loads, and the ordinary drop takes one. The slices of that batch or fold are retired |
| A load with a replaced partition | It is not folded for the day in which a revert may bring that back. The property test found that a member would otherwise lie in two loads, and that its drop took only one part |
| `drop --load` of a member, after its batch was healed or partly replaced | It is refused, since the ranges no longer hold |
| A lost batch or fold | Its files lie with many loaders, so it could seldom be healed, until [M7053](bugs/M7053.md). Dropping it holds jobs until `braid forgo`, in the place of the design's `braid lost --owe` |
| A fold that a drain has moved | It is one unit at the heir, as any moved load is a new unit |

The members' files may go once the batch is published and no cut reads them. The ledger never hears of a member, so the log keeps that proof, and after a minute only a version that stands for all older ones (`tabledb/life.go`).

## What it gains

`bench/ingest/run.py grow` loads files of 200 rows into one partition of one node. It ran once, on four cores that other work shared, so the CPU is surer than the time.

| After | A load's CPU | The ledger | The node | A scan's time and CPU |
|---|---|---|---|---|
| 200 loads | 58 ms | 0.10 MB | 61 MB | 0.49 and 0.41 s |
| 6,000 | 58 ms | 0.16 MB | 135 MB | 0.47 and 0.50 s |
| 15,000 | 79 ms | 0.22 MB | 150 MB | 0.56 and 0.47 s |
| The same rows as one load | | | | 0.44 and 0.18 s |

**A million loads were not run,** since that takes seven hours at this rate. This run made batches of 512 and no fold. At 15,000 the scan meets its target of twice by time, and misses it by CPU.
Its cost does not grow, which suggests that it is mostly the few hundred splits of the tail. The ledger's own processes took as much longer for the last loads as the node did, so their 79 ms may be the crowded cores.

By computation, a million loads at seven sites leave about 120 folds of 10 KB, 400 batches of 3.5 KB and 7,000 proofs of dead batches: some 4 MB.
A node that takes loads remembers 50 bytes for each merged file, which adds 50 MB.

| Each change by itself, at 6,000 loads | Before | After |
|---|---|---|
| Batches, by a load's CPU | | 286 ms, since each offer read every batch's list |
| An index of merged files for offers | 286 ms | 112 ms |
| The same for a command's announcement | 112 ms | 58 ms |
| Leaving the loads that come during a merge for the next batch, by the ledger's size | 1.14 MB | 0.16 MB |

`run.py folded` makes a slice of 33 loads, and has them folded with 95 others. The job reused that slice before and after the fold, with the right answer. Dropping one member retired it.

## What is not built

- Loads from before disk format 13 are not folded, and neither is any load that the ledger confirmed itself.
- Folds are not folded again, so a table gains a record an hour for each site and each kind of load, or one for 16,384 files.
- The design gave a grant back after an idle week. [Only a site that is left out does so](ingest-at-its-limits.md#grants).
- A table with a column named `file_row_number` is not folded.
- All merging runs on the site's lead.
