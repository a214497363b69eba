# Types that drift

A nested `12` that became `12.5` failed every job on an attached table ([M2020](bugs/M2020.md)). Text that had looked like dates or UUIDs could
never take another string, and pandas' all-NULL `DOUBLE` could never take text. Splits are cast as they are read, so each of these
needs only a new type in the ledger. What was missing is proof that no stored value changes.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Always widen, and fail the read of a value that changes | One file would make old rows unreadable |
| Widen nested integers to `DECIMAL(38,19)`, which needs no proof | The other order of loads gives `DOUBLE`, and `1e-30` does not fit |
| Bounds for each nested field, as for columns | Merged statistics cannot tell a split that lacks the field from an old one that was never measured. Bounds are values, which residency rules withhold by column |
| One mark for a column that holds a large integer | An id or a time in nanoseconds would hold back the `ms` beside it |
| **A list of the widenings that the values allow** | Chosen |

Each conversion lists them for its split, by place: nested integers within 2⁵³, and
columns of only NULLs. A commit carries those that all its splits have. The table's head keeps those that every load has allowed. The list holds no value.

It is positive evidence, so whatever nobody has looked at keeps its type: rows of an earlier release, of another client, or of a snapshot. Such a
table behaves as before, and its refusal names the `DECIMAL` that works. `Agree` is unchanged, and `Drifted` runs before it.

- A load that takes a widening away writes the head, so it does not commute with one that uses it.
- A heal brings back rows in their old types. It is let in, and leaves the list alone.
- Dropping a load gives nothing back. That is the safe side, and needs no record for each load.
- A type that was named with `--type` allows nothing.

## Dates became text, and that was taken back

As first built, one `N/A` turned a column of dates into text for good, where it was refused before. In an attached table only the site's log says so. We chose that
because it is what one load of both files gives, and what the other order gives. Times never become text, since `2027-01-04T03:00:00Z` is not printed as written.

The wrong guess was that a value which prints the same is the same. Text is compared by other rules, so queries changed their answers
without an error ([M2080](bugs/M2080.md)). That widening is gone, for UUIDs too.

## Cost

Nested integers are read once more from each new split. Seconds for a load of 1.5 M rows with a struct of two integers and a string; the median and
range of five runs in turns, measured as in [ordinary files](ordinary-files.md):

| File | Before | Reading the struct whole | Reading only its integers (kept) | DuckDB's copy to Parquet, three runs |
|---|---|---|---|---|
| Parquet | 0.79 (0.73-0.89) | 0.88 (0.85-0.90) | 0.80 (0.73-0.92) | 0.47 |
| JSON lines | 2.88 (2.21-3.35) | 3.02 (2.28-3.11) | 2.61 (2.34-3.01) | 0.71 |

The noise is larger than the cost. Runs that were not in turns showed the kept form at 1.02 and 3.21, against 0.62 and 1.84 before. With 1,000 rows,
either file loads in 0.24 s, and DuckDB copies it in 0.035 s.

## Left as it was

An object that becomes a string, a `STRUCT` that grows into a `MAP`, nested decimals that meet a `DOUBLE`, and nested times that gain nanoseconds are still refused.

## UUIDs that meet other text

A column of JSON strings that looked like UUIDs could never take `batch-7`, short of a new table.

I first made such columns text from their first load, as they are in CSV. No stored value would ever change its type. But the same files and the same query then gave another answer than before and than DuckDB:
`id = 'F50E…'` matched nothing. The reproduction of M2080 showed that, and it was taken back. Text also takes 36 bytes for 16.

So no default can accept that file and keep every answer. The load is refused, or the line is [set aside](rejected-lines.md), and the message names `--type id=VARCHAR`.
That flag now changes the column, since the user has asked for the other comparisons. The load's list of widenings carries that word to the ledger, which keeps no trace of it.
`Agree` is unchanged, so no Parquet file, Iceberg schema or race of two loads can do the same unasked. An attached table must still be detached first.
