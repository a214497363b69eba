# A small table crosses once, for all jobs

**Problem.** Jobs shared a copied table only if they overlapped in time, used the same link and numbered their columns alike. The
night's 200 jobs mostly do none of these.

**Options.**

1. *Replicate small tables when they are loaded.* It sends columns and tables that no job reads, and needs a second kind of holding in the ledger.
2. *Remember a stage's parts by its name and the tables' versions,* and skip the stage. It saves the round trips too. But the answer then rests on
   a name never meaning other rows, through drops, reloads and outputs read as tables.
3. *Run the stage again, and ask for its files by hash before sending them.* The gather is a few small tasks, and nothing can be stale.

**Chosen: 3** (`2f326c0`), by reasoning; the others were not built. It took four things:

- **The same rows must be the same file.** A gathered table's columns lose the query's names, its rows are sorted, and it is cut into groups by its size alone.
- **The files must outlive their job.** The lead keeps the latest 512 MB on a *shelf*. They are still held for that job, so they go when its output is dropped
  or expires, and rule 6 needs nothing new. A full disk or a new lead empties the shelf, which costs one more copy.
- **The sender must know to ask,** since asking costs a round trip. It asks if its own site holds the file for another job. That replaced a list of what each link had carried.
- **The receiver must look at its whole site,** since each link lands on another gateway.

**Measured** on three sites, with a table of 1.4 MB spread over them (`TestASmallTableCrossesOnceForAllJobsUntilItChanges`):

| Job | On the links |
|---|---|
| the first | 3.28 MB |
| another query, driven from another site | 0.07 MB |
| after rows were added to the table | 3.65 MB |

**Limits.** Other columns, another filter or another join key make another file. Files under 8 KiB are sent without asking. A table
that gains one row is sent whole again. A table at several sites is gathered by each job, and its pieces cross again if they meet somewhere new.
The simulator empties the shelves before it demands tidy disks; the chaos runs and the independent check drop the outputs, as before.
