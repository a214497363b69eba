# G4: One wrong bit in an Iceberg manifest crashes a site's nodes in a loop

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

security.md says that "a malformed message or file is refused, and does not stop the node that reads it".
With one bit changed in a manifest's header, iceberg-go dereferences nil, in a goroutine of the site's lead that nothing recovers. The job stays open, so the next lead lists the table
and dies too. One job made two of three nodes panic about 15 times in 30 s. Of 17,824 single-bit changes to one manifest, 48 panic.
A damaged file or an odd writer is enough. The cause is `lake/iceberg.go:94` and `:131`, below `attach/attach.go:151`.
Recover in every goroutine that reads a log and make that a refusal, or read logs in a child with limits. Only the latter also mends two siblings, each of which
kept `braid attach` busy until it was stopped after 25 s: a Delta sidecar that names itself (`lake/delta_log.go:250`), and `decimal(38,999999999)` (`lake/delta.go:285`).
Reproduced 3 of 3 times with G4_damaged_manifest_crashes_nodes_in_a_loop.py.

## The fix

Every goroutine that reads a log turns a panic into an error that names the file, and all that a reader holds has a limit (`lake/limits.go`): the metadata and the list of manifests once unpacked, the files that are fetched together, one action, and what a listing keeps. Manifests are decoded an entry at a time. A sidecar may name no other, a decimal has at most 38 digits, and a schema's depth is checked before it is decoded.

Those limits alone left a hostile log gigabytes of the node's memory, since a few kilobytes of packed JSON or Avro can decode to that much. So a log is now decoded in a child process with the planner's limit on memory (`lake/child.go`).
The child has no keys, and asks the node for each file. The node keeps only what it is sent of files that exist: 4 KiB each of partition values and deletes, as much of statistics, and 256 MiB more of either for all together.
Beyond that the table is refused, or its further files have no statistics.

## What it cost

Manifests are fetched eight at a time as before, but decoded one after another, so listing a large Iceberg table is slower. That was not measured. A log beyond the limits is refused by name.
Each file of a log passes through the node's disk. A commit of 100,000 known files with 20 columns was listed in 8.5 s on busy cores. A log whose decoding needs over 1.75 GiB, or less on a node with small slots, is refused.

## The test

`TestHostileLogsAreRefusedByName` in `lake`, each of whose cases failed without the fix, and `TestAManifestThatMakesItsDecoderPanicIsNamed`. `FuzzManifest`, `FuzzManifestList`, `FuzzIcebergMetadata`, `FuzzDeltaLog` and `FuzzVector` each ran for 15 s on busy cores, which is little.
`TestALogThatNeedsGigabytesCostsTheNodeNothing` and `TestAFewFilesCannotMakeAListingKeepMuch` guard the child and the bound on what it sends.

## Attempts to break it

An independent reader gave a deletion vector a limit of 256 MiB; `TestAHugeVectorIsNotRead` failed without it. `TestAManifestThatMakesItsDecoderPanicIsNamed` was seen to fail with the recovery taken out.
Each fuzzer ran for about a minute more, from 4,000 inputs for the Delta log to 130,000 for vectors, and found nothing. Give them `-fuzzminimizetime 1x`, or they spend that time shrinking their first finds.

Another reader gave a real node large sound Delta logs, as commits and as a checkpoint of delta-rs's: 200,000 files with statistics of 32 columns (460 MB of JSON), and 700,000 with 4. The child refused neither, and the answers were right. On busy cores, attaching took 49 to 87 s.
The node's own memory peaked at 2.9 GB and 5.4 GB, so what it keeps for files that exist is the nearer limit. docs/table-formats.md now says so.
