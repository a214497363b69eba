# Parsing once

## The problem

A load took in 34 to 40 MB of text for each CPU second of all processes, and the aim was 100. Go parsed each value once for its kind and once to check it.
DuckDB parsed it a third time, and then read each split back for its statistics, which was a sixth of a CSV's conversion and a third of a Parquet file's.

## What was built

- **A quick way that never refuses.** `textfile/usual.go` parses the usual spelling of integers, doubles of up to 15 digits, booleans, dates and timestamps. Any other value goes to the same checks
  and the same cast as before, so every message still has one source. Such a column reaches DuckDB as two, one typed and one of text, and `coalesce` joins them.
  Starting again as text at the first odd value would be simpler, but one late `NaN` would double a load's cost.
- **JSON lines** with plain keys are scanned without the decoder, which is called for single odd values. At any doubt it reads the whole line again.
- **A tap.** A function in the `COPY` shows Go the final values with DuckDB's hash of each, so text and Parquet share one way to statistics. Sketches are equal to DuckDB's, byte for byte,
  and so still merge with stored ones. DuckDB still spells the bounds. Each split is still read back against the hash that was taken before it reached the disk.

I guessed that every row group has 63,488 rows, and so summed up by those. After an input's row group of an odd size, DuckDB wrote one of 63,857.
A split that begins or ends inside one of the tap's groups therefore has just those rows read again, which is at most two groups' worth.

[Reading text strictly](strict-reading.md) turned down two parsers because they must agree for ever. Tests now hold them to that. Thousands of damaged lines must give the same row or message by both ways,
parsed values must equal DuckDB's casts, and the tap's statistics must equal those of reading the split, for every kind of ordered type.
Once, 105 variants of two small files, as people and spreadsheets save them, were also loaded by the old and the new program. All rows, types and messages were equal.

## Figures

The machine was crowded, and the same run's CPU time varied by a factor of 1.7. For conversion alone, old and new therefore shared one core at the same time, three times.

| Converting, in CPU seconds | Before | After |
|---|---|---|
| CSV, 2 million rows | 2.91, 3.22, 2.94 | 1.87, 1.95, 1.87 |
| The same as JSON lines | 4.20, 4.58, 5.05 | 1.88, 1.82, 2.26 |
| The same as Parquet | 1.22, 1.44, 1.44 | 1.07, 1.26, 1.27 |
| That, with row groups of 100,003 | 1.41, 1.34, 1.43 | 1.39, 1.28, 1.42 |
| CSV of doubles of 17 digits and quoted text, 1 million rows | 1.12, 1.14, 1.45 | 1.08, 1.07, 1.40 |
| CSV of 2,000 columns and 3,000 rows | 7.26, 7.45, 7.82 | 3.51, 3.97, 3.80 |
| The same as Parquet | 5.08, 5.54, 5.81 | 1.89, 1.98, 1.94 |

Parquet shows the tap's gain by itself, about 0.17 s for 2 million rows. I had expected all of the second reading's 0.45 s, but each value must still be hashed and compared.
The rest of text's gain is the parser's. The first tap used `* REPLACE`, which copies its call for every column, and made 2,000 columns 40 to 50% slower than before.

Whole loads, by `bench/loads.py large`, ran in turns with seeds 71, 72 and 73.

| MB a CPU second, of all processes | Before | After |
|---|---|---|
| CSV | 26, 35, 45 | 36, 43, 51 |
| JSON lines | 36, 42, 54 | 65, 92, 77 |
| Parquet | 18, 21, 27 | 20, 27, 26 |

**The aim is missed.** A CSV's load now spends two thirds of its time in conversion, a fifth in the loader and a seventh in the nodes that store three copies.
No function has over 6% of the conversion, and DuckDB's hashing and writing have more of it than parsing has. Rows of 70 bytes at 100 MB a second would leave 0.7 µs for each,
and converting the same rows from Parquet, with no text at all, takes about 0.6. The loader's time is mostly two passes of SHA-256, which rule 3 needs, and the sample of rows.
The next step would be a Parquet writer that works from lanes, and does not try a dictionary for every column of every row group.

Decimals, longer doubles, nested values and CSV lines with quotes gain less, since they still take the careful way in whole or in part.
