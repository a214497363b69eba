# Pieces in braid's own format

**Problem.** The design put pieces in sorted Parquet with narrowed columns. Parquet rounds HUGEINT and INTERVAL, forgets collations and
ENUMs, and takes 426 bytes for one row. And bytes on the links are the night's time.

**Options.** Rows leave DuckDB as *lanes* of integers and strings, which hold every type's exact bits, so what remained was how to code them.
Bytes a row, from `BenchmarkSteps` (2,000,000 input rows, 8 groups, sorted by key):

| Shape | Parquet v2, zstd (`dd76cc4`) | narrowed lanes, zstd (`dd76cc4`) | own codec (`dc3ac58`) | and ties sorted (`a076345`) |
|---|---|---|---|---|
| sensors: random key, sum, time, reading, hex | 23.05 | 25.49 | 20.34 | 20.33 |
| shipments: text key, count, first, last, flag | 14.17 | 14.02 | 4.23 | 4.23 |
| stock: two keys, sum, time | 7.03 | 7.58 | 3.34 | 3.34 |
| payments: raw rows of a join | 9.70 | 7.91 | 4.91 | 4.74 |
| medians: key and value | 3.10 | 2.24 | 1.95 | 1.03 |
| orders: UUID, float, date, text | 29.96 | 31.16 | 29.23 | 29.11 |

By a count of the generator's random bits, a sensors row has about 20.2 bytes of entropy, so nothing is left there. On TPC-H tables, which
played no part in the design, pieces were 15 to 28% smaller than sorted zstd Parquet; their comments go through zstd either way. One row takes 34 bytes, and no rows 5.

**Chosen: the codec.** Floats become decimals and a correction. Strings become places in a list, or numbers with a digit for each position.
Each series of integers is guessed from the row before or from an earlier series, in two halves if a mask parts the rows well (ties in the key;
a count of 1; NULL). What is left is binned and entropy coded. Every choice is tried on 512 rows of the block, and no name or SQL type is seen.
An adaptive binary coder would need no tables, but takes several unpredictable branches a value; rejected unbuilt.

**CPU.** A whole Combine of the sensors shape took 1.49 s with zstd and 1.45 s with the codec; payments went from 1.10 to 1.34 s, and later to 1.00 s
([kernel-cpu.md](kernel-cpu.md)). Single runs on a busy machine, so read them as ±20%.

**Wrong guesses.**
- I gave zstd a 10% head start in the trial, as it does better on more text. That sent hex strings to zstd: 69.6 bits a row where 64 will do.
- I took `create_sort_key` to be what ORDER BY uses. It ignores collations, tells 30 days from a month, misorders TIMETZ and BIT, and gives a BIGINT
  when the key is short. `TestKeysGroupAndSortAsDuckDBDoes` holds the corrections. DESCRIBE hides collations too; a table's definition shows them.
- Inside a MAP or a UNION, DuckDB groups intervals as equal that it sorts apart. Keys follow the grouping.

**Limits.** Collations were carried between stages until `5319881`; the planner never used that ([tidying](tidying.md)). The decoder was fuzzed for 3.2 million inputs without a finding; patches (`lane.Diff.Join`) were not fuzzed.
