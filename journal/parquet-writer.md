# Writing parts without DuckDB

**Problem.** Every published part is written twice, once at each of its sites. In a profile of a staging table's group, that was 540 of the reduce's 900 ns a row, and 570 of the unpack's 1,700.
The rows were in lanes already. They were copied into full chunks, into DuckDB's vectors and into its row group, hashed for a dictionary, encoded, and passed through a named pipe to be checksummed.
A small part also paid about 2 ms to parse and bind the `COPY`.

**The limit** is zstd at level 1 and one pass to encode, which is about 170 ns for these 60 bytes on this machine.

| Option | Outcome |
|---|---|
| Other options for DuckDB's writer | [Tried before](packed-parts.md), with little effect |
| Arrow's Go writer | Not measured. It takes arrays of its own, so the copies would stay, and it would link Thrift and five codecs |
| Keep parts as lanes | Users and other engines read parts as Parquet |
| **A writer for flat columns** (`kernel/parquet`) | Chosen. It has only version 1's encodings, and the schema that DuckDB would write |

DuckDB still writes a part that has a nested column, an `ENUM`, an `INTERVAL` or another rare type, two columns of one name, or a `HUGEINT` of 39 digits. The last is found only on the way, so the rows are then made again.
Those parts now wait in a quickly coded file, where they waited in memory. That costs them one more coding and decoding, which was not measured by itself.

## Measurements

The 470 reduces of one `warehouse` night (small form, scale 0.6) were saved and replayed in one process, on a busy machine.

| | CPU s | MB |
|---|---|---|
| DuckDB writes | 10.0 (9.0 in another run) | 96.0 |
| This writer with Go's zstd at its fastest level, and [reduces that pass rows on](sliced-pieces.md) without SQL | 7.5 | 99.7 |
| The same with the zstd that is linked with DuckDB | **6.5** | 95.7 |

Writing itself went from 2.8 s to 1.9 and then 1.2. Go's fastest level finds no match under six bytes, so it missed the lengths between random strings: such columns were 6 to 8% larger.
DuckDB's C interface does not offer its zstd, so `duck/zstd.go` calls it by its C++ names. A release of DuckDB that changes them fails to link.

## What holds it to DuckDB

`TestFlatPartsReadAsThoseThatDuckDBWrites` draws 38 columns of every flat type, with their repeats and NULLs, and compares the schema, the rows and each row group's statistics.
pyarrow read the same ten files once, and got the same types and rows as from DuckDB's. Spark has not read them.

- A dictionary compares bits, so it keeps the sign of a zero or a NaN. DuckDB's does not, which is why its parts are sometimes written twice.
- Floats with a NaN or an infinity have no bounds. DuckDB showed infinite bounds as missing, and I did not want to learn what each reader makes of them.
- Every column is optional. DuckDB marks a constant as required only in a direct `COPY`, which parts never were.

## What did not pay

**Small row groups for copies,** so that a twin would decode less of a part that overlaps its group only in part. For a group of three fifths of each part's keys, three unpacks took 1.19 s with one row group a part,
1.28 with groups of 8,192 rows and 1.20 with 4,096. The files grew by 3 and 4%.
