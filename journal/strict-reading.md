# Reading text strictly

**Conclusion.** Braid parses CSV and JSON lines itself, in `internal/base/textfile`, checks each value against its column's type, and
hands DuckDB strings to cast. A file gives all its rows unchanged or is refused with its line. That costs 1.2 times the CPU for
large CSV files and 1.7 to 2.1 times for JSON, but less than before for gzip, and a fifteenth for tiny files.
[docs/files.md](../docs/files.md) has the rules.

## The problem

A CSV file `id,city,kg` with `Frankfurt, Oder` in row 500 loaded as one text column, with exit code 0. With the comma in the last row
it loaded no rows and added the columns `Frankfurt` and `Oder`. DuckDB's sniffer picks whichever dialect makes its sample consistent,
and skipping rows is one of its choices. Every test compared braid with DuckDB, so none could see it.

Turning the sniffer off mends only the rows. DuckDB's casts are lenient too: `1.5` becomes the integer 2, `0x1F` becomes 31, and a
timestamp cast to `DATE` loses its time. So some code of ours had to see every value in any case.

## The options

`go test ./internal/kernel -bench Text`, a million rows, in MB of the file for each second of CPU, including the writing of splits
and their statistics. One run of two loads each, on a machine shared with many other jobs (0a43381 has all three).

| | narrow CSV | wide CSV | the same, gzip | flat JSON | nested JSON |
|---|---|---|---|---|---|
| DuckDB sniffs and reads (wrong answers) | 114 | 126 | 26 | 199 | 121 |
| A. Go checks and infers, then DuckDB reads with the sniffer off | 80 | 92 | 18 | 116 | 77 |
| B. Go infers, then Go parses and DuckDB casts | 68 | 70 | 16 | 65 | 42 |

A is faster than B, and B was chosen. In A two parsers must agree on every file, now and after each upgrade of DuckDB, and where they do
not, the rows that were checked are not those that are stored. A also needs a copy in UTF-8 for other encodings. And its figure leaves
out the check against the table's types, which are known only after inference.

B then got most of the difference back, in a way that A could not. Its second pass checks everything, so the first may stop after 20,480
rows. If a later row does not fit, the load is abandoned and begins again with types from all rows (b64b15d). Such a load may take
nearly twice as long, and so does a refused one. An attached file is always read twice, since splits of a failed first try would stay
held with its listing.

The whole command, `braid load` of one file into a lab of one node, in seconds of CPU, as the median of three (the tiny files once):

| | narrow CSV, 130 MB | wide CSV, 239 MB | gzip, 75 MB | flat JSON, 181 MB | nested JSON, 110 MB | 2,000 files of 20 rows |
|---|---|---|---|---|---|---|
| before (455bfb3) | 1.68 | 2.28 | 4.40 | 1.35 | 0.95 | 16.3 |
| after (a3ce3f4) | 2.04 | 2.68 | 3.68 | 2.31 | 2.00 | 1.1 |

At 89 MB a second, 60 TB of wide CSV is 190 core-hours a night where it was 160. JSON is the loss. A profile puts much of its time in
`jsontext`'s calls for each token, and a tokenizer of our own might do better; that was not tried. The CSV parser is our own because `encoding/csv`
drops blank lines, cannot tell `""` from nothing, and has no other quote or escape. That leaves it free to be the fuzzer's reference.

## Rules that could have gone the other way

- **A late value does not turn a column into text.** One `Total` under 30,000 numbers would make the table's column `VARCHAR` for good, and
  `max` would then compare strings. The limit is the size of DuckDB's sample, so that what loaded before still does.
- **`01/02/2027` is text** unless `--date-format` says more. Inferring the order would make it depend on the day of the month.
- **`""` is NULL by default,** as in DuckDB and Spark, and blank lines at a file's end are allowed, since editors leave them.
- **A `STRUCT` gains fields.** Before, a key that first came on a later night was dropped in silence. Refusing it would have been safe, and a missed night.
- **A column does not widen if that would change what it holds.** One `1.5` among 64-bit ids used to make the column a `DOUBLE`, at every site.

## The fuzzer

`TestFuzzCSV` and `TestFuzzJSON` in `internal/run/load` write files with near misses of each type, damage half of them, load them, and compare every
value with `encoding/csv` or `encoding/json`. A refusal must name a line. `make test` runs 400 seeds of each. A longer run at a3ce3f4 (`-seeds 15000 -first-seed 100000`) loaded 8,113 CSV files
and 5,453 JSON files, and refused the other 16,434, with no difference. Nor was there one in 20,000 other CSV files at b64b15d.

## Wrong guesses

- **That DuckDB matches a struct's fields by name.** It does when it reads the whole struct, which is what was tried first. For `s.x` it reads
  only that field, and takes it by position. A test on real processes crashed on an older split, and a probe then got no row for
  `s.y.z = 'a'` where there was one. A struct column that an old split lacked had always crashed so. A map task now
  looks at each file's type, and reads the struct whole where it differs (2f697c4).
- **That the fuzzer's first failures were braid's.** They were the test's own `to_json`, which rounds long numbers. But the same rounding
  happens in the cast of JSON inside a list, which the fuzzer had not yet reached; that is now refused.
- **That a slow load of 2,000 columns was the new reader's fault.** Of 33 s, 31 were the one query for statistics, as before. It now takes 100 columns at a time.

## Not covered

A plain file that is cut inside its last value, and a first file that has no header and only words, cannot be told from good ones. Two stray
quotes that happen to make a valid row join the lines between them, as they do for every reader of RFC 4180. Attached files that were converted
before this change keep their splits until they change or the table is attached anew. Delta, Iceberg and Hudi tables are known by their logs'
folders alone, which costs three more requests for each prefix above an attached location at each listing.

## What an independent tester then found

- **A file copied out of its partition's folder** loaded with a NULL day. That was announced, which was thought enough; nobody reads a cron job's output. It is now refused.
- **Attached files escaped the checks against doubling.** They now have a hash of their content, which `attach`, `load` and each later
  listing compare. Later listings were first left out, since two sites' equal files would fail every job. Now they compare within a partition only, and
  `attach --append` is remembered.
- **A folder in which Spark was still committing** was read as whole. Files below `_temporary/0/` now stop a load, and make jobs wait.
- **An attached folder that went empty** took its site out of each job. Jobs now wait, until the files are back or `attach` is repeated.
- **DuckDB reads a Parquet decimal of over 38 digits as a `DOUBLE`** before any cast of ours. It also cuts `INT96` timestamps to the microsecond and drops a duration's unit.
  All three are now refused unless the type is named.
