# The second copy, packed against what the receiver holds

**Problem.** A part must reach a second site with the same hash, and it is Parquet, up to three times the size of the same rows as a piece. The
receiver has usually sent a piece of that very group, and so knows most keys and many values already.

**Options,** in bytes a row (`BenchmarkSteps`, `2c8ddb4`; the receiver has half of the input):

| Shape | Parquet | packed alone | packed against the receiver's piece |
|---|---|---|---|
| sensors | 22.33 | 20.34 | 9.91 |
| shipments | 13.32 | 4.23 | 2.46 |
| stock | 6.59 | 3.34 | 2.04 |
| payments (keys not unique) | 9.61 | 4.74 | 3.36 |
| medians (few keys) | 1.32 | 1.02 | 1.03 |

**Chosen: pack, and rebuild the Parquet at the receiver,** which checks the hash. Rows are matched by key, and a value that equals the piece's
costs a flag. Which column goes with which is learnt from the values. A mean is in no piece, so Pack also tries the stage's Reduce over the
pieces as its base; against all of a group's pieces the copy then costs under 1% (`TestPackingAgainstAllPiecesLeavesLittle`).

**CPU.** For sensors, 25 MB of Parquet took 0.9 s to pack and 0.6 s to unpack, or 1.4 s and 1.2 s against a piece. That last spends 2.6 s to save 14 MB: worth it
below about 40 Mbps if one core does both in turn, and on faster links only while other cores are idle.

**Same bytes.** DuckDB ends a row group where a chunk ends, so both sides feed it full chunks, however the rows were stored.

**Parquet's own options** mattered little (sensors, shipments, stock): zstd 3 with Bloom filters 23.19, 14.17, 7.04; zstd 1 without 22.35, 13.33, 6.63, which is
kept (`4e96ba6`); a small dictionary limit 25.02, 13.33, 6.53; version 1 25.86, 15.37, 7.89.
