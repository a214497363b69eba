# Lists of splits, and of source files

**Conclusion.** A load's record in the ledger has its partitions, the true bounds of each column, and two hashes. It is 11.4 KB at 100 columns, for 200 splits and files
or for 3,000, so the reference night's 35 loads are about 0.4 MB. The list of splits is in files on three nodes of the load's site, and is pruned by load, by page and
by split. The list of source files is a file at every site, unless it is under 4 KB. Built in `2ff45b1` and `4e31fb8`.

**Problem.** Both lists were chunks in the ledger, at about 120 bytes an entry, which filled it near night 42. To start a job a site decoded every split that it had
kept, gave up after 10 s and began again, so no job started from the fourth night on. A commit carried every split's statistics, and was refused at about nine columns.

## The list of splits

It need not outlive its splits, so it is stored as they are: for the same owner, by the same dealing, and with the same repair and deletion. No new kind of file
had to be taught to the lead. A lost list is reported as a lost split is, and has the same remedy.

| Layout (the first three were judged by arithmetic) | Why not, or why |
|---|---|
| One file | 269,000 splits of 100 columns are some 400 MB, for a job that needs 10 MB of it |
| Pages of whole entries, as Iceberg's manifests | a job that keeps every split still reads all the statistics |
| A file for each column | a load of ten rows would sync hundreds of files |
| **An index of all splits, and pages of statistics** | most jobs read one file, and a small load has only one |

The loader sends pages one by one, so a commit is 40 bytes for each thousand splits, and at most 256 KB of the last splits' own statistics.

**Bounds in the ledger are by load, not by partition.** By partition, 24 hours of 100 columns would be most of the 5 MB, and every job reads these records. Each partition has
only the values of its own columns. Those come from its splits and not from its name, since `hour=05` may be the number 5 or the text.

**The old merged statistics could not be used to skip.** They compared dates as text and took an empty string for no value, which is harmless in an estimate. A wrong bound
now loses rows. So `splitlist.Merge` marks a column inexact wherever it is unsure of the order (years before 1 or after 9999, NaN, a split without statistics), and
its test has DuckDB sort the awkward values.

### Pruning

`go test ./internal/run/site -run '^$' -bench FindSplits` times planning and pruning with the lists in memory. Seconds, on four cores of a busy machine, two runs each:

| Filter | 8,400 splits a night: night 1 | night 90 | 269,000 splits, 100 columns |
|---|---|---|---|
| 20 jobs on tonight's partition | 0.06 | 0.02 | 0.74 |
| 20 jobs on the last hour, by a timestamp | 0.04 | 0.03 | 0.20 |
| 20 jobs on tonight, each with a condition that skips nothing | 0.33 | 0.36 | 0.87 |
| the same, before pages had inner bounds | 0.91 | 0.84 | 18.6 |
| 20 jobs on tonight, each with one that skips nine splits in ten, all over the load | 0.88 | 0.89 | 17.6 |
| 1 job on all nights | 0.002 | 0.60 | 0.05 |
| 1 job on all nights, skipping nine in ten | 0.07 | 3.6 | 1.8 |

**My wrong guess** was that a page's bounds would settle most pages. They settle only those that can be skipped, or that have one value. The commonest condition, such as
`grams > 100`, skips nothing, and each split was asked about to learn that. A page now also has its splits' highest minimum and lowest maximum: if a filter could not
skip those, it can skip no split, and the page is not read. Keeping a split is always safe, so this is a hint.

What is still slow is a filter that truly must look at 269,000 splits, at about 3 µs each. [Larger splits](split-size.md) are the cure.

## The list of source files

| Option | Why not, or why |
|---|---|
| A digest of each partition in the ledger, the list at its own site | A restored folder may hold several loads' files and some new ones. Telling which are which from digests is a subset-sum. And a corrected file would no longer be recognised once its site was erased |
| The list at two sites, as outputs are | Every load compares its files with other sites' recent loads. It would fetch their lists over the links while its user waits, and could not while two sites were dark. It also needs a record of holders, and repair |
| **The list at every site** | The links carry what the ledger sent before, once. A commit waits for one more site; the rest fetch it. Repair is one loop: fetch what this site lacks |

These were reasoned, and only the last was built. A list under 4 KB stays in the ledger, so a small load costs no call to another site. The price of every site is disk:
with 1.75 million files a night, about 210 MB a night on each of three nodes of each site. If a list can be read nowhere, the load that needs it is refused. Passing over it
with a warning would have been a guess.

Manifests use the same `ledger.Files`, but not the same repair, since they belong at the output's two sites.

## The largest load

`go test ./internal/node -run '^$' -bench LargestLoad` commits 269,000 files and splits with 100 columns through the API, on three real nodes that share four cores with the client.
The third night:

| | Begin | Pages and commit | The node's most memory |
|---|---|---|---|
| At first | 14 s | 48 s | 2.3 GB |
| Indexing last night's files only by content and path, as other partitions need no more | 3.5 s | 44 s | 1.3 GB |

## Not solved

- In a table without partitions, each load is compared with all the site's earlier ones, as [reloading.md](../docs/reloading.md) promises, and so reads all their lists.
- Each listing of an attached table reads the lists of all its loads at that site, as it lists all the folder's files.
- A lead gets a job's splits as one slice, at about 140 bytes each. Ninety nights of large splits are 100 MB; of small ones they would be over 3 GB.
- A load's offer of its files is still one request, of at most about 500,000.
