# A3: One flipped bit in a task's spill, or in its result before that is hashed, changes the answer

Kind: wrong answer
Status: open

## How it showed, and its cause

As reported at 99beb76.

README.md says that nodes "may fail, stall and corrupt data", and the brief's first promise has no exception. The check corrupts only files that already have a hash.
A bit that flips in DuckDB's spill, in a run of the sorter, or in a task's result gives another answer with exit code 0. A spoilt result can also fail the job six times over, since it has a valid hash and is never made again.
It takes a bad disk and a task too large for the page cache, which a night on 1,000 nodes will meet. The causes are internal/kernel/serve.go:160, `merger.spill` (internal/kernel/sorter.go:136), whose blocks have no checksum,
and `Store.Adopt` (internal/store/put.go:83), which hashes what it reads back. By reading, a load's converted splits have the same gap. Take checksums as the bytes are written, and compare them on reading.
In plain DuckDB, `temp_file_encryption` with `force_mbedtls_unsafe` caught the flips 2 of 2 times, but the query took three times as long.
All three kinds of file gave a wrong answer in 3 of 3 runs of A3_flipped_bit_in_a_tasks_own_files.py.
