# F11: An Iceberg manifest list that is cut between blocks reads as fewer rows, even after it is mended

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 40b and the brief's second promise are broken. A snapshot's manifest list is cut at the end of its Avro header. A job finishes with 0 of the site's 3 rows. After the file is restored, jobs still count 0. A cut one byte later makes them wait. It takes a writer or a copy that stops at a flush, so it is rare, but then it is silent and lasting.

Manifests are checked against their length for this very reason, and their list against nothing (lake/iceberg.go:58). The snapshot is known by the list's name alone (lake/iceberg_metadata.go:84), so it is not read again. Compare the counts of files with the snapshot's `summary`, and put the list's version in the ID. By reading, a Delta commit that is cut at a line's end passes too.

Reproduced 3 of 3 times with F11_cut_manifest_list.py.

## The fix

The data files and delete files that a snapshot's manifests give are counted against the totals in its summary, and fewer make jobs wait. The list's version is part of the snapshot's ID, so a list that is restored is read again, even where there is no summary.

A Delta commit that is cut at the end of a line makes jobs wait if it adds or removes fewer files than its `commitInfo` counts, as Spark and delta-rs do for every operation on rows (`lake/delta_counts.go`).
The whole replay is also compared with the version's checksum file, where the writer made one. That covers commits without counts, and checkpoints.

No fix is possible for a commit that has neither. It records no length, so what is left of it is, byte for byte, another valid commit, which every reader of Delta takes. The protocol demands that a commit appears at once or not at all.

## What it cost

One more request for each listing of an Iceberg table, and for a Delta version with a checksum file. A table whose writer overstates those totals holds its jobs, with that reason.

## The test

`TestIcebergAndDeltaTables` in `internal/run/attach`, "a cut list of manifests", seen to fail without the fix.
`TestARealDeltaCommitThatLosesAFileToACutIsFound` cuts every commit of Spark's and delta-rs's at every line, and `TestADeltaLogIsHeldToItsChecksumFile` has one without counts. Both failed without their checks.

## Attempts to break it

An independent reader cut Delta commits at each line's end, and they read as whole. The check above came of that, with `TestADeltaCommitThatIsCutAtTheEndOfALineIsNotRead`, which was seen to fail.
The counts were compared with the real logs of both writers.

Another reader looked for sound tables that the counts refuse. On a real node, some 35 operations of delta-rs ran in random order, each followed by a query that was compared with delta-rs's own answer: appends, overwrites with and without a predicate, deletes, updates,
six kinds of merge, compaction, Z-order, restore, vacuum, repair, checkpoints and changes of metadata. The tables were with and without partitions and the change feed. With six versions of its Python package, from 0.15.3 to 1.8.0, none of 829 queries was refused or waited.
Two differed, each at a checkpoint after a restore. Versions 0.15 and 0.18 then lose the restored files themselves, as a trial without braid showed for 0.18. None of these versions writes a checksum file or a deletion vector, so those were not tried with a real writer.
