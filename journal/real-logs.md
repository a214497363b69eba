# Real logs that were refused

Logs were recreated as common services write them, and none of those below loaded.

| Log | Now | What was weighed |
|---|---|---|
| Azure's `y=/m=/d=/h=/m=` | The last folder gives no column | As `minute`, it would make each partition one minute long, with 59 missing in every hour. `resourceId=` is left out too, since its rows have that key with a value |
| gzip named `.json` | Known by its first bytes | bzip2's signature is `BZh`, which text may begin with, so that still needs a name |
| A bare `NaN` | A `DOUBLE` | The decoder has no such option. A row that has failed is decoded again with a stand-in number, so clean rows pay nothing |
| An Avro union of records | A field for each type's name | By position, `[Scan, Payment]` and `[Payment, Scan]` would merge in silence, since any two structs can. Only such a file is decoded with names |
| `BIGNUMERIC` | Exact text, which `--type` casts | As a `DOUBLE`, like Parquet's, `DECIMAL(38,9)` could not be checked |
| A space after each comma | Dropped, if the header has them | `--trust-rows` used to keep them. It is now refused with such a file until `--delimiter` says which is meant, so that no table's text changes in silence |
| A delimiter at each line's end | Dropped, if the header has it | I first let a row lack it, and the fuzz test objected. That is also the only sign of a cut. If only the rows have it, `1,2,5,` may be a decimal comma, so that is refused |
| Empty rows at the end | Passed over | A real last row of NULLs looks the same. `--trust-rows` keeps it, and a load says what it has passed over in a file of up to 20,480 rows |
| Only empty files | The load and the query say that the table has no columns yet | No row can be given without a column |
| Texts of 300 kB | Row groups of 32 MB | See below |
| `04/01/2027`, `1.250,5` | Still text, but the load says so. `--number-format` reads such numbers | `1,250` has two meanings, and a refusal would stop tables that want the text |

A later run of 120 variations of a CSV file and a JSON log found no changed value and no lost row. Ten were refused with their line and cause: titles, totals, a row of units, two headers, fences, a zero byte, a comment and a stray comma in JSON.
Dates in a local order and numbers with local marks become text, with a note that names the flag. A price with a currency sign, or one `n/a` in a first load, makes its column text, which only the list of new columns shows.

## Wide rows

A row group had 63,488 rows, and DuckDB holds one in memory, so 900 MB of such texts failed in a slot of 2 GiB. A conversion now starts again with groups that are cut by bytes, once 4 MB of rows have averaged over 4 kB.

- A smaller fixed number of rows would have suited a file's first rows, and made millions of groups if narrow ones follow.
- To wait for the error was not enough. With nested values DuckDB ended the process instead, so the reader of text measures the rows too. Nested values in Parquet still rely on the error.

## Stores

A review asked for one wrapper that retries for every store. One transport does that for Google and for catalogs, whose clients did not repeat a broken connection, or anything at all.
S3's and Azure's clients keep their own loops, with the same three tries, since they sign each try anew and S3's also follows a bucket to its region. One test plays the same five faults on Google and Azure, and another on a catalog.
