# Writing an output to an Iceberg table

## The problem

Results are used in a lakehouse, and `braid get` could only leave files beside it. Schedulers repeat a step that seems to have failed, so an
append that is not idempotent doubles a night's rows. The ledger and a catalog cannot commit together.

## Choices

**In `braid get`, and not on the nodes.** Nodes keep keys that only read. The parts come by the usual download, so grants and residency need no new code.
The cost is that all bytes pass through one machine.

**The job is recorded in a table property.** The first plan was the snapshot's summary. But snapshots expire, by default after five days, and a backfill that
is run again later would then append twice. A property is set in the same commit and stays. The commit asserts the parent snapshot under which the property was seen
to be missing, so of two racing commits at most one is applied. A test holds a killed command's commit inside the catalog until its repeat has finished.

Properties must not grow for ever, so a table keeps 1,000 and the time of the last that it dropped. An older job is refused, since braid cannot tell. A single
watermark, as Flink keeps, would have refused the jobs of a backfill that finish out of order.

**Files get new names on every run.** Names made from the job would save an upload on a repeat, but a slow twin could then overwrite a committed file. A killed run leaves orphans instead.

**Parts are rewritten.** With a name mapping they could go as they are, which would cost only the upload. But they have no partitions, and hold some types in other forms than the table's.
We did not build that. Counts, bounds and partition values are read back from each new file, which also finds NULLs in required fields.

**A replacement marks each old file as deleted,** and does not just omit the old manifests. The expiry of snapshots goes by those marks.

**No client library.** iceberg-go writes the manifests. Its REST client would add 47 MB ([table-formats](table-formats.md)), for two more requests.

## What went wrong

iceberg-go gives a manifest's schema only if the header has a `schema-id`, which pyiceberg leaves out. So the first replacement of a table from pyiceberg failed. We read the schema from the header ourselves.

## Speed

A table in a local folder, with five columns and uneven keys, on three cores that the cluster shared. Three turns each. pyiceberg's time is for reading the folder
from `braid get` and appending it, in a Python that had already started. The two tables' rows were compared each time.

| Rows | `braid get` to the table | `braid get` to a folder | and then pyiceberg 0.12 |
|---|---|---|---|
| 9,851 | 0.19-0.20 s | 0.05-0.06 s | 0.03-0.08 s |
| 4.8 million, 104 MB | 2.59-2.82 s | 0.60-0.71 s | 0.95-1.05 s |

Braid is slower. It starts a DuckDB process, and reads each file back. It rewrites a part on one core, and this output was nearly all in one part.

## Not done

`bucket` and `truncate` partitions, replacing only some partitions, format versions 1 and 3, and credentials from the catalog. Only pyiceberg and braid have read the results, and Spark has not.
