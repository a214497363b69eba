# Copies, chains of jobs and dynamic filters

A model that wrote none of these features used them from the manual, and looked for a stale, missing or doubled row. **It found none.**

It ran three sites of one node each on loopback, with tables of 30,000 to 500,000 rows that had NULL and repeated keys. Each answer was a few counts and sums over a grouping or a join, compared with plain DuckDB's.
`braid explain` showed whether a feature was used. The build was 3c3709c8. The rows marked † used the change of 00135eac, just before it was rebased.

## What held

| Feature | Tried | What `explain` showed |
|---|---|---|
| SQL tables as copies | 15 writes, each to a freshly divided table: `UPDATE` and `MERGE` that change the key, `DELETE`, `INSERT`, `INSERT OVERWRITE`, and swapped column lists. Also five writes in a row, and a cast on insert | The written table was a copy only after a small `MERGE`, `INSERT INTO t FROM t` (half of it) and a plain overwrite. The table that it joined was one throughout, except with the cast |
| Replacement under one name | 21 queries for a table and two for an output: outer and ASOF joins, unions, a window, grouping sets, and three sort orders | A copy after a filter, a grouping and an ascending sort. None by the key after an outer join, a union or another order |
| Slices beside a small table | The small table lost rows, changed values, and gained repeated and NULL keys | The join reused all its slices after each change. A filter by `IN` did in two of three |
| Dynamic pruning | `> max`, `IN`, `NOT IN`, a right join and `IS NOT DISTINCT FROM`, against repeated values, NULL among values, and only NULL | The rule applied to the first three |
| Joins at home † | Full, inner and anti joins with NULL, repeated and 1% misplaced keys, and again after a load of more such keys | A stage found the keys that lie at several sites |
| Copies by key | A replaced, reverted, dropped and late load, a widened and an added column, a widened key, and a rewritten attached file | The copy was read, and the changed loads were scanned or already copied again. A widened key was copied anew |
| Keys of other types † | Long and accented text, doubles with NaN and -0, `TIMESTAMPTZ` and decimals | Each join read both copies. A collation or a cast read none |
| Killed nodes | A staging table was read while one of two sites was down, each in turn. † Each of the three nodes was killed during six queries, and started four seconds later | The copies were read |
| A watermark's cutoff † | A cutoff within a copied load, then a later load, `--through`, and a staging table | The grouping and the self-join read the copy, and gave exactly the rows before the stated cutoff |

## Seen on the way

- After a site's third load into yesterday, a query for that day waited for `--through`, as [the reference](../../docs/waiting.md) says. So it gave no answer to compare. Queries without a date still ran.
- [The manual](../../docs/slices.md#chains-of-jobs) says that the result of an `UPDATE` or a `MERGE` is divided. On a table of 600 kB, none of five updates and one of three merges was. That may be due to its size, and it costs only traffic.
- `explain` gives "it reads the output of another job" as the reason for reading no copy of such a table. That no longer explains it, since other outputs are read as copies.
- `declare --copy-by` works before the first load, but `declare --watermark` is refused until then.

## Not reached

- Divided tables after an `UPDATE` or a large `MERGE`, since none arose, and partitioned SQL tables.
- `--copies auto`, disk caps, a dropped column, residency rules, upgrades, and a site that stays dark.
- Several nodes at a site, slow or cut links, power cuts, and a node killed while a copy is made or during a join at home.
- Hot keys, and tables large enough for sampling. Both sides of each comparison were sums, which could hide errors that cancel.
