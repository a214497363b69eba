# Where the new file features meet the others

An independent tester (a model) spent about 30 minutes, fixes included, trying on real processes to lose data or get a wrong answer.

## What broke

| Bug | What met | The rule |
|---|---|---|
| [M2080](bugs/M2080.md) | One `N/A` among dates or UUIDs, and existing queries | No stored value becomes text. That widening is deleted |
| [M2081](bugs/M2081.md) | `--exclude` and `--replace` after a Spark rerun | With `--exclude`, unmatched old files go only with `--drop-unmatched` |
| [M2082](bugs/M2082.md) | `dock=NULL` and `--replace` | The spellings of NULL are spellings of one partition |

For M2080, a warning was no option, since the owner of a query is not the one who loads. Keeping the widening for UUIDs alone failed too:
a literal in upper case stops matching.

## What held

| Tried | Result |
|---|---|
| A nested integer and a column of NULLs drift under a job that reuses a slice | The slice is not reused, and the totals are DuckDB's |
| A site is wiped after that drift, and healed | The same totals |
| Eight changes of type for a column of NULLs | Seven give the right rows, loaded and attached, also under filters. A `BLOB` is refused |
| `INSERT` of the column that became text into an older SQL table | It fails, and the table is unchanged |
| Loaded and attached tables of 571efa79 and of a later build, after an upgrade | Old files are recognised, also as xz or with a `sep=` line. Avro joins them. Nothing drifts, and `d=NULL` stays a word in text |
| Filters on `day=NULL` and `dock=null` | The right counts |
| A compaction of Avro, `.pq`, `.parquet.gzip` and Parquet without an extension | Refused |
| A file is compressed in place, with and without `--format` | It counts once. An attached folder with both copies fails its job |
| `--exclude` hides an Iceberg table's metadata | Still refused, by `load` and `attach` |

A wrong guess: several places know only the upper-case `NULL`, so `dt=null` seemed likely to end waiting by date. Jobs waited in all seven tries.

## Left as it is

After a second spelling of a partition is refused, renaming the folder lets the load through, but jobs wait until `braid forgo`. The refusal names that command.

A nested integer that becomes a `DOUBLE` is printed as `12.0`, as a whole column is. Its value and its order stay.

Resuming a killed load, and S3 stores, were not tried.
