# Types on the way in

A review with public files found no wrong answer in a query, but several in the types that a load gives ([M1120](bugs/M1120.md) to [M1127](bugs/M1127.md)).
Two rules came of it. An answer never depends on which site loaded first. What a file says of its own values is heeded, or the file is refused by name.

## What the first rule can mean

The strongest form is that every order is accepted, or every order refused. That needs stored numbers to become text again, and `1.50` or `1e3` cannot be had back.
So the rule is that **no two accepted orders differ**. A test loads pairs and triples of files in every order.

The review had two cases. With those mended, the 286 pairs within three sets of small files (21 JSON, 11 CSV, 7 folders) still showed 21 with two outcomes, so the guess that only empty values mattered was wrong.
Most had one cause: text was converted to the table's type if DuckDB's cast took it, though it would have been inferred as another. One check closes those.
It holds only for the types that text can be inferred as. A `DECIMAL` or an `INTEGER` was chosen by someone, and the other order is refused already.
The price is that a job which passed `--type` on its first night alone must pass it every night, if its files have `"12"` or `T`. The ledger does not record that a type was named.

| Case | Chosen | Not chosen |
|---|---|---|
| `hour=07` and `hour=10` | Both are `BIGINT`. Only new tables change | To refuse `07` in an integer column fails a running table at midnight or on New Year's Day |
| a CSV column of blanks | Refused once, while the column has no type | To store NULL gives NULL in one order and `' '` in the other |
| `[1,"a"]` into `VARCHAR[]` | Refused, since it would have been `JSON[]` | To refuse every number in a `VARCHAR` also works, but breaks far more logs |
| `[1]` in CSV and in JSON | A JSON list or object needs `--type` to go into a `VARCHAR` | To refuse it in CSV would keep `braid get`'s own files from loading |
| `1.5` in CSV and as Parquet's `DECIMAL` | The decimal needs `--type` to go into a `DOUBLE` | To refuse text for a `DECIMAL` breaks the more usual habit |
| `...Z` into `TIMESTAMP` | Refused without `--type` | To widen the column changes old rows' answers and bounds under running queries |

## `{}`

The plain `"NULL"` type would read `{}` as NULL if it came first and as a struct of NULLs if it came later, so `count(x)` would still depend on the order.
`MAP("NULL", "NULL")` is DuckDB's own type for an empty map, and `x.anything` binds on it. DuckDB cannot cast a map to a struct, so splits hold the text `{}`, which it casts to either, at any depth.

## Nanoseconds

DuckDB 2.0.1 has most of the functions for `TIMESTAMPTZ_NS` that 2.0.0 lacked, but it still casts a date to it in UTC. Columns of that type could have been shown to queries as `TIMESTAMPTZ`,
but that hides digits which someone asked for. To rewrite the casts needs the place of each implicit one. So the planner reads DuckDB's bound plan and refuses, only outside UTC.

The notice of a cut comes from inference, which at first sees 20,480 rows of a file. Nanoseconds that appear only later make the load begin again with every row seen, as a new type does.

## INT96

DuckDB has no option that reads it as an instant, and its cast takes the job's zone. To convert such files is simplest, but would copy every attached Spark table.
So a job outside UTC reads each in-place file's footer and adds the zone itself. Files with a nested `INT96` are converted.

## The old calendar

Dates could be rebased in SQL. Times before 1900 need Java's old tables of zones, and files that are read in place would need the rebase in every scan, with bounds to match.
So such a file is refused, and `--type` does not lift that, since people name types for other reasons. Only files with the notes are scanned. In a Delta or Iceberg table that scan is part of each job; its cost was not measured.

## Tables of 571efa79

Seven tables were made with that program, one for each old type and one attached, and the nodes were restarted with this one. Each gave the same types and rows.
Four took their next night's files unchanged. The three with UTC times as `TIMESTAMP` refused theirs, and took them with the `--type` that the error gave.

## What is left

- The order of columns and of a struct's fields, and the case of their names, are those of the first load, as in DuckDB's `union_by_name`. To sort them would change every `SELECT *`.
- Spark's CSV has `\\` for a backslash, and nothing in the file says so. It needs `--escape`.
- A `GEOMETRY` is a `BLOB` in a Parquet download. That is on the way out.

## An independent test

A model that did not write the change tried it for about a quarter of an hour. It loaded 238 more pairs of small files in both orders, and upgraded three sites from 571efa79.
It found [M1260](bugs/M1260.md) to [M1263](bugs/M1263.md). The worst was that an old load could no longer be healed. It also saw `-0` become `0.0` or `-0.0` by the order, and left that, since the two are equal.

Each upgrade step was followed on tables of 571efa79. A script that loads its whole folder every night needs `--skip-loaded` beside the new `--type`, which the step did not say; the error does.
With that, `INT96`, ` UTC`, `"12"`, mixed JSON and a `DECIMAL` all loaded. To drop the column and load again gave a `TIMESTAMPTZ`. So did a detach at every site and a new attach.

Each break was weighed, and all stay:

| Break | Why it is needed |
|---|---|
| Times in UTC into `TIMESTAMP` | Otherwise a job with `--time-zone` puts them on the wrong day in silence. To spare old tables would keep that wrong answer |
| `"12"` into `BIGINT`, mixed JSON into `VARCHAR`, `DECIMAL` into `DOUBLE` | The other order is accepted too, and gives text, quoted strings or exact sums. They could be allowed where the type was named or came from Parquet, but the ledger does not record that |
| A JSON list or object into `VARCHAR` | The weakest, since the other order needs CSV whose every value is such a list. But a load that has strings beside the objects is refused as a mixture anyway |
| `hour=07` as `BIGINT` | DuckDB 2.0.1 gives `VARCHAR` if any folder is padded and `BIGINT` if none is, so its own answer depends on the first load. The only other cure refuses either a first load or a running table's midnight |

On that `BIGINT`, `hour = '07'`, `hour < '12'`, `BETWEEN '01' AND '05'` and `IN ('01', '07')` gave the counts that text gives, and a seal of `hour=07` refused a late file. `store=007` stayed text.
The price is that `day || 'T' || hour = '2027-01-07T07'` finds no row, with no error; the manual says so. The queries of `bench/days.py` only compare `hour` with such literals, and none returns it. That was read, and the benchmark was not run.
Files with the recorded check's columns loaded as Parquet, CSV, gzipped CSV and JSON, with each of them first.
