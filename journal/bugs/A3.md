# A3: One flipped bit in a task's spill, or in its result before that is hashed, changes the answer

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

README.md says that nodes "may fail, stall and corrupt data", and the brief's first promise has no exception. The check corrupts only files that already have a hash.
A bit that flips in DuckDB's spill, in a run of the sorter, or in a task's result gives another answer with exit code 0. A spoilt result can also fail the job six times over, since it has a valid hash and is never made again.
It takes a bad disk and a task too large for the page cache, which a night on 1,000 nodes will meet. The causes are internal/kernel/serve.go:160, `merger.spill` (internal/kernel/sorter.go:136), whose blocks have no checksum,
and `Store.Adopt` (internal/storage/store/put.go:83), which hashes what it reads back. By reading, a load's converted splits have the same gap. Take checksums as the bytes are written, and compare them on reading.
In plain DuckDB, `temp_file_encryption` with `force_mbedtls_unsafe` caught the flips 2 of 2 times, but the query took three times as long.
All three kinds of file gave a wrong answer in 3 of 3 runs of A3_flipped_bit_in_a_tasks_own_files.py.

## The fix

Every file that a task or a load writes is summed before its bytes reach the disk, and compared when or after it is read.

- A file of rows has a checksum of each block, for a run, a cursor's spool and whatever else is only read back (`lane.OpenWritten`), and one of the whole, which `Store.Adopt` demands.
- DuckDB writes parts and splits into named pipes, from which braid sums and stores them (`kernel/receive.go`). A split is stored only under that hash.
- DuckDB's own spills are encrypted, for the sake of the tag that AES-GCM adds. That has since been [replaced by plain checksums](../spill-checksums.md).
- A program's input, and a node's copies of attached and shared files, are read again after use and compared.

A task that meets a changed file is done again. A load fails, and says so.

## What it cost

A task that makes DuckDB spill is slower: in plain DuckDB a large sort took 1.7 times the processor time, and a large aggregation 3.7 times. Other tasks pay one more pass of XXH3 over
what they write, and two for the blocks. A file that is attached, or loaded from a shared folder, is hashed twice. A node's disk and a loader's temporary folder must allow named pipes.

## The test

`TestABitThatFlipsInDuckDBsSpillFailsTheQuery` and `TestAnyBitThatFlipsInASortedRunFailsTheTask` in `internal/kernel`, and `TestAFileThatChangedAfterItWasWrittenIsNotAdopted` in `internal/storage/store`, each failed
with its check taken out. `TestEachSplitComesWithTheHashOfWhatWasWritten` and `TestNoBitOfAFileThatIsReadBackCanFlipUnseen` test the new sums, and the kernel's tests now compare every output with its checksum.

## Attempts to break it

An independent reader followed each file from its writing to its check, by reading, and found none unchecked but the list of rows that a deletion vector deletes, which was [M146](M146.md). The reader then ran a load whose last row of 1,100,001 is bad, which may have been refused before it reached the pipes,
the same load mended, which made three splits, a file without rows, and a query without rows. None hung, and the count and the sum were right. No bit was flipped in this attempt.

A second reader then harmed files under running jobs, at nodes of 256 MB: flipped a bit in DuckDB's spill, a sorted run, a task's rows and an output's Parquet part; zeroed a page of a run; and swapped two blocks of a spill and of rows.
In each of eight jobs a task failed and was done again, and the output equalled DuckDB's.
