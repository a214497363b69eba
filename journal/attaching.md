# Attaching

**Problem.** A table's files lie in a site's own S3 store or shared folder, where anyone may change them. A job must read one
listing, made after it was submitted, and each file in one version. Rule 1 wants that in the ledger, and rule 3 wants files
that never change.

## Where the listing lives

| Option | For | Against |
|---|---|---|
| each job's pin has its own list | no state between jobs | the whole list crosses every link for every job; no statistics to plan by; converted text needs a cache with its own owners |
| sites poll, and jobs pin what is there | no wait at the start | a job can miss a file that was written before it was submitted |
| **the site records what changed, as loads, when a job asks** | pins, pruning, types, seals and rule 6 work as they are; an unchanged listing writes nothing | each job waits for a listing, and for a read from the ledger's leader |

These were argued, not raced. The ledger drops a load's partitions only whole, so when one file changes, the other entries of
its partition are written again under the new load. Their bytes are neither read nor moved.

The hard part was "after it was submitted". A lead that has been replaced may still commit an older listing, just after the new
lead has found nothing to change. So a site reads its count of listings before it lists, and commits only if that still holds.
A job accepts the count that it was told, or any that is two higher, since that one began after a commit which followed the
question. Demanding the same count could starve a job while others keep listing a busy folder. And a listing from before a
site's seal does not count: it may lack the files that the seal vouches for.

## Where Parquet is read

| Option | Against |
|---|---|
| convert it like text | three copies of all of it: a load by another name |
| DuckDB reads `s3://` by ranges | the SQL child would need a network and the keys; no hash can be checked |
| know a file by its ETag alone, and read only footers to list | rule 3 would rest on the store's word, or on a clock |
| **read it whole once for its hash and statistics; the mapping node fetches it and checks both** | every job fetches whole files, also for one column |

With the hash, an attached file is a split like any other, which merely has no holder. The first row below shows what that saves
and costs against converting, which is what a load does.

`go test ./internal/run/attach -run - -bench Attach -benchtime 1x` at 368b36b: three one-slot nodes and Versity's gateway on
loopback, on 32 cores at a load of about 250. One run, so the times are rough; a query's is the median of five.

| Files | | Time to add | On the nodes' disks | Scan of all | Query that reads no split |
|---|---|---|---|---|---|
| 20 Parquet, 10 M rows | attached | 0.8 s | 0 | 0.73 s | 0.57 s |
| | loaded | 1.1 s | 231 MB | 0.43 s | 0.20 s |
| 20 CSV, 2 M rows | attached | 2.1 s | 46 MB | 0.75 s | 0.26 s |
| | loaded | 1.3 s | 46 MB | 0.27 s | 0.23 s |
| 500 Parquet of 20 rows | attached | 4.7 s | 0 | 0.72 s | 0.35 s |
| | loaded | 0.6 s | 0.2 MB | 0.31 s | 0.25 s |

The two CSV scans read the same kind of splits, so their difference is mostly the machine's noise. Tiny files are slow to attach
because each is measured alone, so that a change to one touches no other. Nothing was measured over slow links or at scale.

## What was found on the way

- A loader's column types were checked by asking DuckDB to spell them again. Text that closes the cast's bracket might be made to
  spell itself. That was tolerable while types reached only locked SQL, but now a node converts files with them. A type must now
  also stay inside its brackets (`sqltext.IsEnclosed`).
- A folder's versions go by ctime. `cp -p` keeps the size and mtime, and the text converted from the old file would be used for ever.
- A store cannot rename a prefix, so `braid get` cannot make many parts appear at once. It writes `_SUCCESS` last, as Hadoop does.
  A reader that ignores the marker should be given one file.

## Review of a changed fault test

After a failure, the tests' `expect` was changed to give the oracle a copy of the files. Reviewed by someone who wrote neither:
**the test was wrong, and it is as strict now.**

The first version was never committed, so the review took the copy out again, at 311857d. Then
`TestAFileThatChangesUnderAJobNeverMixesItsAnswer` fails where the text file is rewritten after the job has pinned it: for one key
the job gives 76,470, and the oracle 106,470. The difference is exactly the rewrite, 15 rows of 2,000 more each. The oracle had
kept the old list of paths but read the new bytes, without the file added beside them: the very mixture that the test forbids.

The copy is made before the job is submitted and before any harm, and the whole output must equal the oracle's over it. So one
answer is accepted, as before, and a job that read the new text or the added file fails. Where the new files are the right ones
(after a retry, a seal or an outage of the store), the test takes a new copy first. Whether anything else changed in the same
edit cannot be seen from the history.
