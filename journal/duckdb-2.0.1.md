# Moving to DuckDB 2.0.1

**Conclusion.** The patch release mends wrong answers, and it also changed two things that the binder depends on. The planner's own tests found both.
After any change of DuckDB, run `go test ./internal/plan/...` before anything else, and then the mutated queries.

## The problem

2.0.0 counts 1,000 rows for `WHERE flag IS NULL` on an attached file that has 750, and skips row groups wrongly by INT96 statistics. Our oracles were the same DuckDB, so no test could see it.

## What the change broke

The first guess was that a patch release needs only `go.mod`: it built, and a review had run four queries on it. That was wrong, and it stood on main for a quarter of an hour.

| Change in 2.0.1 | Effect | Fix |
|---|---|---|
| Every call in the syntax tree has a new field, `is_legacy_function_call` | The binder's list of shapes did what it is for: every query with a function went through one reducer, with right answers. No filter reached a scan, so jobs also waited for days that they did not read | The field is listed, and must be false. It is true only in a tree that was read from an older serialisation |
| Under `GROUP BY ALL`, a part of `HAVING` that repeats a key's expression is that key. 2.0.0 added its columns to the keys | `SELECT id % 2, sum(k) ... GROUP BY ALL HAVING id % 2 > 0` gave 20 rows where 2.0.1 gives one: a wrong answer | The binder follows 2.0.1 where the spelling is the very same. For any other use of a key's column it leaves the block to DuckDB |

After both fixes, 2,000 random and 3,761 mutated queries were played on fresh seeds. One was wrong ([M950](bugs/M950.md)).

For the second, always leaving such a block to DuckDB was simpler, but it would have sent a query that is split today through one reducer.
Comparing bound expressions was rejected too: DuckDB compares parsed ones, so two spellings that bind alike may differ for it.

An independent reader (a model) then wrote 51 queries against both fixes: other spellings of a key, aliases, lambdas, and subqueries in each clause beside grouping sets. DuckDB answered 40 of them, and braid gave the same rows for all 40.
