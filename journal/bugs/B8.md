# B8: A byte that rots in an Iceberg or Delta data file changes the answer

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/table-formats.md ("What is left uncovered is a byte that changes in a folder"); `26109c2` added the exception to rule 3, which had said that every file is checked against its hash.
A job reads a Delta table rightly. One byte of a data file then changes, with its size and times the same. The next job gives another sum, with exit code 0. The same rot in a
plain attached file fails the job. It needs a file server or store without checksums of its own, so it is rare, and the table's other readers would take the byte too.
A whole fix is impossible, since neither format records a hash. But a map fetches the whole file anyway. It can hash it then, keep that hash at the site under the file's version, and fail a later
read that differs. Parquet's page checksums, where the writer made them, would cover the first read.
Reproduced 2 of 2 times with B8_rot_in_a_delta_file_changes_the_answer.py.

## The fix

A map tells three of its site's nodes, chosen by the file's name, which hash it read a data file or a file of deletes with (`site/witness.go`). Each keeps the first that it is told on its disk, and
the job fails, naming the file, if a later one differs. The map also checks the CRC of every Parquet page that has one (`kernel/pages.go`), which covers the first read of a file that Spark wrote.

No fix is possible for a byte that changes before the site's first read, in a file without CRCs, in a place without checksums: nothing then records what the bytes were, and the file is a valid one that a writer could have committed.
A hash is also forgotten if none of its three nodes is asked or answers, and when a node has been told of over two million files.

## What it cost

Up to three calls inside the site for each file that is mapped, and 2 s for each witness that is paused. A sparse file of up to 64 MiB on each node, and one more pass over a file with CRCs. The protocol gains `site.Witness`.

## The test

`TestAFileIsHeldToTheBytesThatAnyNodeFirstRead` in `internal/run/site`, `TestAHashThatWasWitnessedOutlivesTheProcess` in `internal/storage/store` and `TestAPageThatDoesNotMatchItsCRCIsFound` in `internal/kernel` test the new parts.
The reproduction failed without the fix. It now also rots a file with CRCs before its first read.

## Attempts to break it

An independent reader let a byte rot in a Delta file that had been read, at a site of two nodes. The job failed and named the file, also after the whole site had restarted, and after `braid attach` was repeated.

**One attempt broke it.** After a `chmod` of the rotten file the job fails, and its error advises `braid attach`. After that the job gave a wrong sum, with exit code 0. The witnesses remembered a hash under the file's name and
version, and a `chmod`, a `touch` or a copy makes a new version. That was [M6](M6.md), which is fixed.
