# M2616: Some rare forms still give DuckDB's wrong answers

Kind: wrong answer
Status: open

## How it showed, and its cause

The developer who mended DuckDB's other bugs found it, by [running DuckDB's later tests](../duckdb-bugs.md#duckdbs-later-tests) on the embedded version. These were seen in DuckDB alone, but for the two that the script shows in braid.

| Area | What is wrong |
|---|---|
| Subqueries | A correlated `unnest` of an aggregate over no rows gives NULL (ae08bafd775). A correlated subquery in an `IN` list can drop a row that another item matches. `x IN (y IN (subquery))` |
| `ANY` and `ALL` in an unsplit step | An inequality under a language's collation (df271ea1337), or of structs whose fields are in different orders |
| The parser | `WITH c AS (...) (WITH c AS (...) SELECT ...)` reads the outer entry. `5 + ~2 & 12`. An alias such as `"0"` beside `GROUP BY 1` (8bfd6e14a5a) |
| Collations | A filter that tells apart what an `EXCEPT` or `INTERSECT` takes for equal. `COLLATE "C"` over a collated column, in `LIKE` and in an aggregate's `ORDER BY` |
| Floats | The sign of a zero inside a nested value, and across a join's equality or a lateral `unnest`. The text of a negative NaN |
| Texts | `ILIKE` with `İ` in a pattern that the query does not write, with `ESCAPE`, or over `COLUMNS` (061dc6e576e). A decimal with many leading zeros and an exponent. `strip_accents` of a NUL |
| JSON | `json_merge_patch` in a PIVOT's USING keeps nulls (52b59b7729e). Keys with quotes, or of digits in `j['0']` |
| Functions | `fill` beyond the known values, `entropy` of intervals, `count(struct.*)` after an outer join, `quantile_cont` of very large decimals |
| Times | PM is still dropped by a cast of a text column that the query does not write, by a cast of a call's result in a PIVOT's USING, and by a cast of `COLUMNS(...)` of mixed types in an UNPIVOT's ON. `time_bucket` of a `TIMESTAMPTZ_NS` with an offset (b7ed26028f9). `strptime` with both `%z` and `%Z` in one format. Filters on infinite dates, and on a `TRY_CAST` of dates after the year 294,246 (c14062d5e48) |
| Rare types | Arithmetic on `BIGNUM`, and NULLs in a `UNION` |

## What has been done

A pattern of `ILIKE` in which the query writes `İ` or a Kelvin sign is now lowered first. `TestKnownBugsOfDuckDB` in `internal/plan` has its cases, under `ilike-over-ascii`.
`json_merge_patch` applies each patch twice, which removes the nulls that it kept (`merge-patch-keeps-nulls`).
A struct that `list_select` takes from past a list's end is made NULL anew (`fields-of-missing-item`), and a running `list` of arrays is refused (`running-list-of-arrays`).

## Why it stays open

It is no one kind, but some thirty separate bugs of DuckDB, and 2.0.1 is still its newest release. Braid's remedy is to rewrite the syntax tree, and that cannot reach three groups of them:

- **The parser's.** The tree is wrong already. DuckDB prints `true IN (2 IN (SELECT 2))` back as `true = ANY(SELECT 2)`, and drops the inner of two `WITH` entries. Only a second parser could see those.
- **Those that depend on the values,** such as `'0.000025e5'::DECIMAL(4, 1)`, which is 0.0. A guard would slow every cast of text, and a refusal would stop sound queries.
- **Those of a zero's sign,** which any join or nested value may meet.

No fix has been tried for most of the others. The forms that plain use is likelier to meet came first. Each needs a row in `internal/kernel/duckbug`, or a newer DuckDB.
`check/bugs/M2616_rare_forms_still_give_duckdbs_wrong_answers.py` is expected to fail.

## More forms, seen only in plain DuckDB 2.0.1

These were not run through braid.

- `true IN (2 IN (SELECT 2))` is false.
- The `median` of 123456789012345677 and 123456789012345679, as `DECIMAL(18, 0)`, ends in 680.
- `'a' COLLATE de < ANY (SELECT 'B')` is false.

A refusal of aliases such as `"0"` was tried and not merged, since it also refused queries that braid answers rightly.
