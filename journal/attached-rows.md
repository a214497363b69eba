# Attached rows do not leave without a word

## The problem

At 571efa79 the loss of an attached file was taken for a correction, with a list of exceptions: a sealed or marked partition, a partition
with no files left, a marker that had gone, a count of rows, a count of files, a count of markers. Seven fields of an attachment held
those. Each needless wait had been mended by a new guess, and each guess gave a wrong answer: [M647](bugs/M647.md), [M832](bugs/M832.md),
[M910](bugs/M910.md); and [M645](bugs/M645.md), [M834](bugs/M834.md), [M911](bugs/M911.md). Nine bugs were open. A review derived two more
from the cause, and both showed at the first try ([M1040](bugs/M1040.md), [M1041](bugs/M1041.md)).

## The options

- **Mend each case.** That had not converged. Some pairs list exactly alike (M830 and M645, M915 and M833), so one of each must wait.
- **Wait after any change.** Growing logs and Spark's overwrites would need a person every night. It was not built.
- **Account for every file.** This was chosen. The rule is in [attaching.md](../docs/attaching.md), and in package `intact`, which is pure.

## Where the code departs from the review's design

| The design | The flaw | What was built |
|---|---|---|
| Keep the files as they were when last whole | A file that comes and goes while its partition is incomplete is forgotten, once the first loss is mended | Every file that goes joins the gap |
| "Its bytes are in the partition again" | Of two equal files, the one that stays accounts for the other | Only a new version accounts for a file, and by its bytes for just one |
| Rule 3, judged at every listing | After a loss and a committed append, the loss of the last old file makes the rest look like an overwrite | A marker is judged once (`Gap.Judged`) |
| One step means that no listing saw the path missing | A file that is made empty and then half filled passes | A file without rows counts as missing |
| One key, `lost/TABLE/SITE` | A megabyte in one write holds up the ledger on a slow link | A blob in chunks, which `Tidy` deletes once no attachment points to it |
| Accept no version without an inode | The files of Iceberg and Delta tables are pinned by such versions, which 571efa79 stored | Those are still read. A listing never keeps one, but with `--trust-times` |
| The first listing fills in places and sizes | A log that has grown across the upgrade has no place, and would hold jobs | They are taken from the names and versions in its splits |

The first four rows each have a case in `TestWhatAWriterDoes`. I missed one at first: a listing that finds no file, or no folder, is not
recorded, so a file that was then half copied back passed for one replaced in one step. Such a listing now sets `Attachment.Vacated`.
To record it whole would have a share that was only unmounted read again, and would take its seals.

Two more rules came with it. A `_temporary` folder at an output's top refuses every partition that is newer than the `_SUCCESS` beside it
([M921](bugs/M921.md)), and a mount without inodes is refused unless its times are trusted ([M750](bugs/M750.md)).

## What the random test found

`TestNoRowThatWasListedLeavesWithoutAWait` plays 3,000 histories of 40 steps. My first two versions of it demanded too much, and each
failure is a limit of the rule.

- Files that were listed before their folder's first marker, and overwritten before the next listing, have no marker that could vouch for
  them. Jobs wait. The histories now begin with marked folders.
- A file that is deleted, made again and left shorter, all between two listings, has a new inode, just as one that a rename has replaced.
  Jobs go on. Listings cannot tell the two apart, so that a file appears whole stays the writer's part. The histories now cut only a file
  whose inode a listing has taken.

## What it costs

To delete a file, to shrink one in place, or to compact without a marker now needs `braid attach`. So does a finished rerun that has no rows,
or whose marker has moved. A seal no longer ends such a wait. The names of incomplete partitions are bounded as those of failed loads are,
so all jobs wait once a lifecycle rule has removed some 250 days without a `braid attach`; before, the oldest were forgotten.
A birth time beside the inode would save the wait when a file system reuses a number. It was not built, since that wait is harmless.

The partitions that 571efa79 had recorded as waiting have no list of files, so they wait for `braid attach`. Nothing was timed.

## The independent test

A second reader (a model) spent about half an hour on it. The sections above tell of the rule as it first landed.

**A file that is made again shorter** ([M1240](bugs/M1240.md)) lists exactly like a snapshot that a rename has replaced, so one must wait.

| Option | Result |
|---|---|
| Tell a rename by a ctime that is later than the mtime | Not built. Both may fall in one tick of the clock, and `cp -p` gives the same sign |
| Hold every smaller file | Not built. A Parquet file or an object that is written each night is smaller on about half of them |
| Hold a smaller file unless it cannot be read half written | Chosen. It also takes inodes out of the rule, and with them the wait when a number is reused |

My wrong guess was that only snapshots would pay. `TestWhatAWriterDoes` showed that a log which grows and is then rotated had passed only
by its inode. It is now known by its first row and its count of rows, which also holds when it is compressed or copied. What is left to pay is a
text snapshot in a folder that shrinks: its writer must touch a `_SUCCESS`. A half-written file that is already larger than the old one
still passes, as a growing log must, so that a file appears whole stays the writer's part.

**Lifecycle rules** ([M1241](bugs/M1241.md)). To forget the oldest dates would let a job on them finish short. To teach the planner ranges
would need a new case for each kind of filter. So a range is stored, in four fields, and spelled out again for each job, whose filter is
tried on those names as on any. Five years of 30 depots, each with its own marker, leave 1,825 dates to try.
On one node, 1,493 of 1,500 marked days in `year=/month=/day=` folders were removed in three steps, with a kill after each. A job on the last
week took 0.6 s before and 0.2 to 0.6 s after (single runs on a busy machine). Jobs on a removed day waited, and `braid attach` ended that.
Folders without padding take several ranges that overlap, so the wait's message names some days twice, as month=02 and month=2.
A log that 571efa79 had listed, and that was rotated during the upgrade, went on. A file that was cut meanwhile held jobs.

**A marker at the top** vouched for a file that was cut in another day ([M1242](bugs/M1242.md)). A day whose files all have new names, below
a newer marker at the top, still passes: that is what Spark's overwrite of one day looks like.
