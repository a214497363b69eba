# The files that log owners have

A review tried public reports of other engines' trouble with files. One odd name or line refused a whole folder, and the remedy was to
rename or rewrite files that the user of an attached table often does not own. The rule here is that an ordinary file gives the rows of a
clean one, and an ambiguous one a message that names the cause.

## Names

| Option | Outcome |
|---|---|
| Know every file by its first bytes | Rejected. `a.parquet.bak`, or a finished download that awaits its rename, would count beside its original |
| Know only names without an extension by their bytes | Chosen. That is what Hive, Trino, Athena and Firehose write |
| Take `app.json.1` for JSON | Rejected, since the same rule reads `a.csv.tmp`. It takes `--format` |

No file that was passed over is read now. Each newly readable name was refused before, so no table gains rows by itself, except an attached
one whose jobs were failing on that file.

A loaded file is known by its name without its extension. With `--format`, that would have made one name of `FlumeData.17` and `FlumeData.18`,
so only a format's extension is taken off. The hashes of all names that could be loaded before are unchanged.

`--exclude` is no part of a load's options. Otherwise adding it for a stray would have refused every file loaded without it. It also forgives
nothing that a failed load owes. Two commands may share a folder by excluding each other's files, and then one would forgive the other's bad
file. For the same reason, the hashes of a search take in its patterns. The cost is one `braid forgo` after a load has failed on a stray.

DuckDB 2.0.1 reads `dock=NULL` as NULL beside `dock=5`, but as the word beside `dock=x` or alone. Alone in a first load, it made later numbers
text ([M2021](bugs/M2021.md)), so that one case is refused until its type is named.

In a local attached folder, a Parquet file that is replaced by a smaller one is taken as whole only if its name says Parquet, since a
listing reads no bytes. Without an extension, jobs wait until `braid attach` is repeated, as for text.

## Framing

JSON's grammar says where each object ends, so blank lines, objects end to end, indented objects and arrays need no flag. A line that ends in a
brace is tried as a whole row first, and only other rows are searched for their end. A long line comes in pieces of 64 KiB.

A `#` line is ambiguous: `#id,name` is a header, and so is NumPy's `# a,b`. It takes `--comment` or `--format w3c`, and the refusal names both.

Fingerprints had to follow. They sample lines, so every indented file would have begun with the row `[`, and every `sep=` file with its header.
Tomorrow's file would then have resembled today's. Every framing now has the sample of the clean file, which a test checks.

## Formats

- **Compression.** bzip2 is Go's own; xz is `ulikunitz/xz`; LZ4 is `pierrec/lz4`; Snappy is `klauspost/compress`. Hadoop's `.snappy` and `.lz4` are
  length-prefixed blocks and not the standard frames, so braid reads those lengths itself.
- **A cut xz file.** The test cuts each fixture at every byte. The xz library, at 0.5.17, took 13 of 584 cuts for a clean end: those between blocks
  or inside a block's header. A file from `xz -T` could have lost rows in silence. Braid also requires the footer's last bytes.
- **Avro** is decoded by `twmb/avro`, which the Iceberg library already brought in. Turning records into JSON for the text reader was rejected
  unbuilt, since JSON has no NaN or bytes. Each file is written as Parquet in its own types, so all checks of Parquet values hold for it.
  Its first rows are its fingerprint, since a writer puts a random marker into each file. A wrong guess: one wildcard `CustomType` does not turn
  off the library's logical types; each must be named. Unions of two records, and the codecs bzip2 and xz, are refused by name.
- **ORC is refused**, with a message that says so. The one Go reader that we know of is `scritchley/orc`. It was not available to this
  build, so it was not tried. Its issue 71, of 2022, says that it cannot read Zstandard. A reader of our own would need ORC's run-length
  encodings, writers' time zones and calendars, where a slip gives wrong values and no error.

## Speed

Seconds for `braid load` of one file into a new table, on three sites of one node each with 10 ms links, all on three cores of a busy machine.
That includes starting the command, hashing, storing and committing, which is about 0.2 s for any file. The peer only reads the file and
writes Zstandard Parquet, on one thread, in a running process. The rows have five columns of random values with uneven keys. A hash of all rows was checked
after each load. Each cell is the median of three runs in turns, with the range for the large file.

| File | Peer | 1,000 rows: braid | peer | 1.5 M rows: braid | peer |
|---|---|---|---|---|---|
| Parquet without an extension | DuckDB | 0.23 | 0.036 | 1.05 (1.04-1.14) | 0.55 (0.50-0.56) |
| Clean CSV, 85 MB | DuckDB | 0.23 | 0.078 | 1.66 (1.36-1.75) | 0.73 (0.69-0.79) |
| CSV with CR | DuckDB | 0.26 | 0.071 | 1.24 (1.20-1.47) | 0.73 (0.65-0.79) |
| Clean JSON lines, 148 MB | DuckDB | 0.20 | 0.031 | 1.65 (1.45-1.72) | 0.85 (0.81-0.97) |
| Objects end to end | DuckDB | 0.22 | 0.036 | 2.31 (2.24-2.34) | 0.95 (0.87-1.07) |
| An indented array | DuckDB | 0.25 | 0.050 | 4.02 (3.66-4.68) | 1.36 (0.97-1.45) |
| gzip | DuckDB | 0.23 | 0.106 | 1.86 (1.68-1.99) | 1.17 (1.16-1.27) |
| LZ4 | pyarrow | 0.28 | 0.008 | 1.52 (1.49-1.65) | 0.71 (0.69-0.98) |
| Hadoop's Snappy | python-snappy, pyarrow | 0.27 | 0.003 | 1.65 (1.59-1.77) | 0.75 (0.69-0.76) |
| bzip2 | pyarrow | 0.27 | 0.005 | 14.75 (13.13-16.88) | 3.89 (3.51-4.83) |
| xz | lzma, pyarrow | 0.27 | 0.005 | 9.74 (9.66-9.87) | 2.03 (1.98-2.23) |
| Avro | fastavro, pyarrow | 0.27 | 0.011 | 3.09 (2.84-3.36) | 8.48 (8.30-8.85) |

Braid is slower than its peer on all but large Avro, whose peer builds Python objects. bzip2 and xz are the worst, at four and five times: a load
decompresses each file twice, once for its fingerprint. Indented rows miss the quick path for usual JSON. Neither was tuned.

Clean files cost about what they did. Five runs in turns of the large files, before and after this and [type drift](type-drift.md):

| File | Before | After |
|---|---|---|
| Parquet | 1.07 (0.92-1.13) | 1.08 (1.04-1.13) |
| CSV | 1.57 (1.32-1.61) | 1.50 (1.36-1.59) |
| JSON lines | 1.57 (1.51-1.63) | 1.65 (1.54-1.72) |

An earlier comparison that was not in turns showed CSV at 1.09 before and 1.63 after. The old binary alone ranged from 1.04 to 1.61 within ten minutes.

## Variants

Two small samples were saved again in 110 ways, as spreadsheets and people do, and each was loaded. The judgments are model-labelled.

| Sample | Variants | Same rows | Refused, or empty | Other content or types, each value as written |
|---|---|---|---|---|
| CSV | 67 | 31 | 7 | 29 |
| JSON lines | 43 | 25 | 6 | 12 |

The one ordinary form that is still refused is a separator at the end of every line, which makes a column without a name. `--header --columns` loads it.
Title rows are refused. A "Total" row and rows of bare commas load as data, and decimal commas stay text.
