# Checksums for DuckDB's spills

**Problem.** DuckDB has no checksum for what it spills. [Bug A3](bugs/A3.md) was fixed by encrypting the spills, for the sake of AES-GCM's tag. The only cipher in the static library is
mbedTLS without the processor's AES instructions, so a task that spilled took three to five times its CPU. That fell on the largest reducers, which end last.

| Option | Outcome |
|---|---|
| Replace mbedTLS's functions at link time | Not possible. The library is one object file after link-time optimization, and the linker redirects only calls that leave an object |
| DuckDB's OpenSSL cipher | It comes with the `httpfs` extension, which is not linked, and which a locked instance should not have |
| **Sum the bytes in `pwrite`, and compare in `pread`** | Chosen. Braid already has the linker send DuckDB's reads through it (`duck/got_linux.c`) |

A read must consist of whole earlier writes, and fails with `EBADMSG` otherwise. So a DuckDB that reads its spills in another way fails its tests, and passes no unchecked byte.
The sums are kept by offset, so they also catch a block that was written to the wrong place or not at all. A tag that lies beside its block does not.

CPU seconds for five million rows of a number and 27 bytes of text, with a slot of 300 MB, one run each on a busy machine:

| Query | Encrypted | Summed |
|---|---|---|
| A rollup of unique keys | 12.8 | 4.2 |
| A join | 19.2 | 6.3 |
| `lag` over a sort | 45.2 | 8.6 |

The first column also has the new sums, which take a few milliseconds for each 100 MB.
Only Linux's linkers can do this. Elsewhere spills are now unchecked, as DuckDB's other reads already were.

`TestHarmToAnyKindOfDuckDBsSpillsFailsTheQuery` flips a bit and zeroes a page in each of DuckDB's three kinds of spill file.
