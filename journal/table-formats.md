# Iceberg and Delta

**Conclusion.** A table's log stands in for the listing of a folder, and the log's statistics for reading each new file. From there a snapshot takes
the way of [any attached files](attaching.md) into the ledger, so pins, pruning, seals and late sites needed nothing new. iceberg-go reads the manifests
and schemas, and nothing else of it is linked. Delta's log is read by braid's own code, since no library could be had. Braid has no hash of these data
files, which is the one place where rule 3 rests on something else.

**Problem.** Read as plain files, such a table gave deleted rows, and updated ones twice. It was then refused. But these are the tables that
organisations have, and they are too large to read once more only to learn what their logs already say.

## Libraries

Each row is `cmd/braid` at f7d5e9f with those packages linked and reachable, built once on three cores of a busy machine. The time to start is the sum of
`GODEBUG=inittrace=1`. It is paid by every command, and by every child process of a node.

| Linked | Program | CPU to compile what it adds, and link | Start |
|---|---|---|---|
| nothing (with the newer Arrow that iceberg-go needs) | 172.8 MB | | 24 ms |
| **iceberg-go 0.7.0: manifests and schemas** | 177.2 MB | 30 s | 23 ms |
| and `table`: metadata and scan planning | 213.5 MB | 103 s more | 152 ms |
| and `catalog/rest` | 224.2 MB | 21 s more | 164 ms |

`table` brings Substrait, ANTLR and Arrow's compute and Parquet packages; `catalog/rest` brings those and Amazon's SDK. Braid would use them to pick a dozen fields from a
JSON file, to match delete files to data files, and for two GET requests. So it does those itself, with `x/oauth2` for tokens and RoaringBitmap for deletion vectors.

For Delta, both Go modules that I know of (csimplestring's and rivian's delta-go) were refused by the module registry. delta-kernel is Rust or Java. DuckDB's
own extensions for the two formats were not tried: they scan a table in one process, with the network and the keys, which the SQL child must not have.
Checkpoints are Parquet, and DuckDB turns them into the JSON of a commit, so one parser serves both.

## What stands in for the hash

| Option (argued, not raced) | Against |
|---|---|
| Read each new file once, as for plain files | A night's 8 TB at a site would be read twice, before any job could start |
| Trust the name, as the formats' own engines do | A file that is overwritten under a job is read without a word |
| **Pin the store's version: one request for each new file** | Restoring the files, or `chown` in a folder, fails jobs until `braid attach` is repeated, unless the site has read those files before ([M6](bugs/M6.md)) |

A map also checks the size and the count of rows against the log, a deletion vector against its CRC and count, and an object against the checksum that the store
kept, if it kept one. It checks the CRCs of Parquet's pages, and the hash that the site first read the file with ([B8](bugs/B8.md)). What is left uncovered is a byte that
changes before that first read, in a file without CRCs and a place without checksums. The table's other readers would take that byte too.

## Iceberg without a catalog

A writer with a catalog writes its metadata file first, and commits it afterwards. A crash between the two leaves a file that looks like the newest
snapshot. Nothing in the folder can tell, so such a folder needs `--trust-newest`. A table without a catalog commits by the file's name, and needs no flag.

## Columns

DuckDB matches Parquet columns by field ID, but its option has one entry for each top-level column, and an imported file has no IDs at all. So a map
reads each file's footer and writes a projection for it, which is the bare column wherever nothing has changed. Loads only ever add columns to a table; a snapshot's
schema replaces them, or the old name of a renamed column would give NULLs in silence.

## At size

`go test ./internal/run/attach -run - -bench Snapshots -benchtime 1x`: 90 days of 1,000 files, with statistics of 20 columns, in a folder. Nodes have one slot, and share
three cores of a busy machine, so the seconds are rough. The last two rows time a whole query that reads no file.

| | Iceberg, at 26109c2 and 96d67e2 | now | Delta, at the same two | now |
|---|---|---|---|---|
| First attach | 8.8, 10.7 | 10.1 | 10.8, 12.6 | 9.2 |
| A job, with the snapshot unchanged | 0.6, 0.7 | 0.6 | 0.5, 0.7 | 0.7 |
| A job, after a commit of one file | 4.9, 6.3 | 4.1 | 7.8, 8.7 | 4.8 |

The change between them is that statistics are decoded only for files that the ledger lacks.

**Not solved:** a listing's cost still follows the table's size, and not the commit's. An unchanged snapshot reads no manifest, but braid reads its own lists to see that
none is lost; a changed one reads every manifest, or the checkpoint. In proportion, three million files would be 20 s and 150 s, for all the jobs that wait together, and a first attach holds all
their statistics in the lead's memory. That size was not run. Remembering which manifests a listing had would mend it for Iceberg.

## What was found on the way

- **Delta's statistics are not bounds.** delta-rs wrote 12345678901234567890.12 as the double 1.234567890123457e19, and a greatest time of .123456 as .123. Strings are cut too.
  Times and strings are widened, and a decimal of over 15 digits gives no bound.
- **My wrong guess** was that the protocol decides. It makes an empty partition value NULL, and delta-rs reads an empty string. Braid followed the library, until [M3454](bugs/M3454.md).
- pyiceberg reads a NULL list or map of structs as an empty one. There braid follows the files, and the tests avoid the case.
- When a name is used again, pyiceberg's name mapping can give two columns of an imported file one ID. Braid picked one and pyiceberg the other. It is now refused.
- DuckDB skips row groups by bounds that leave NaN out, so `ratio > 1000` lost rows in the oracle. It did in braid too, for plain attached files
  from pyarrow: 0 rows where a load gave 5. All splits are now read with `can_have_nan`.
- Warnings of a site that seems to have stopped were given only at submission, which cannot judge an attached table. So no job on one ever had them. The driver now gives them.

Equality deletes are refused. pyiceberg refuses them too, so there would be nothing to test against, and each data file would have to be joined with every later delete file of its partition.

## What a later reader tried

Spark's own tables in the tests have position deletes, version 3's vectors, and multi-part and V2 checkpoints, and are compared with Spark's rows. On a real node, a table was also given merged manifests, position deletes
of files of the same commit and of earlier ones, and a delete that was older than its data file. Braid read it as the specification says, which is to ignore that older delete. pyiceberg applied it, and agreed on all else.
A load of a folder that its user could not list, or could not enter, failed and named it.
