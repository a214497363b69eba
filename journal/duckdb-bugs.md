# One table of DuckDB's bugs

## The problem

A tester showed a dozen wrong answers that braid shared with DuckDB 2.0.1, its newest release ([Q8](bugs/Q8.md) to [Q17](bugs/Q17.md)). Braid's tests compare it with DuckDB, so they could not see these.
The few earlier guards were scattered, and nothing said when one had become needless.

## The options

| Option | Verdict |
|---|---|
| Build a patched DuckDB | Not tried. Braid links the released library, and every user would have to compile DuckDB |
| Mend each in the binder, which knows types | It would miss unsplit steps, and Postgres queries that read no table |
| Hide DuckDB's functions behind macros | Not built. A macro has a fixed number of arguments and no `OVER`, and several bugs are in clauses |
| Turn off `expression_rewriter` | It mends only a few, and constants would no longer be folded |
| Rewrite the syntax tree before it is split | Chosen. Views, macros and writes are one `SELECT` by then, so two calls cover every path |

`internal/kernel/duckbug` is the table. The kernel turns optimizers off by it, and `internal/plan/workaround` rewrites or refuses by it.
A syntax tree has no types, so the rewrites ask for DuckDB's bound plan, but only once the tree has the suspect shape.
Where names matter, a change is tried and kept if the bound plan then shows less of the bug. So braid need not copy DuckDB's rules for names.

The test has written-out answers, runs each case split and unsplit, and fails once plain DuckDB is right. It at once showed that 2.0.1 no longer needs `common_subexpressions` off beside `try()`, so that guard is gone.
Some older guards still lie outside the table, beside the SQL that they shape: `syntax.WithOffsets`, `syntax.CopyFoldedLists`, `refuseWrongMidnights`, and the reading of changed structs.

## DuckDB's later tests

Upstream had 8,344 further commits at `cab8beba775`. Of the tests of SQL that those add or change, 1,686 files were run on 2.0.1 against their expected results. Tests of storage, settings, fuzzing, crashes and security were left out,
and files could not be read or written. 208 files differed, and the first difference of each was read. Most are changed features, or need what braid refuses, such as `nextval`.
They gave [M2610](bugs/M2610.md), [M2611](bugs/M2611.md) and [M2613](bugs/M2613.md) to [M2615](bugs/M2615.md). [M2616](bugs/M2616.md) lists what is left.

The rewrites were then tried on 686 files of upstream's tests, old and new, in which they changed 1,322 queries. That found six mistakes which braid's own cases had not:

- `least(x)` hid a column from the rule for `date_trunc`, but not its bounds, which are wrong too.
- A cast to `TIMESTAMP` rounded the last nanoseconds of a day into the next, in `date_diff`.
- Two equal items of a select list were merged as keys, though they are two.
- The column that is added for `count(t.*)` could not be read by a window over groups.
- `strptime` with `%n` got formats of two types.
- `USING KEY` takes only a bare aggregate, so `approx_quantile` is refused there.

Asking by every path found one more. DuckDB computes some calls of constants while it binds them, so a bound plan lacks those. Their types are now asked for directly.

## What it costs

These are CPU seconds in plain DuckDB on one thread, the least of three runs, over 2 million rows of Parquet on a busy machine. No whole job was timed.

| Change | Query | Before | After |
|---|---|---|---|
| `top_n_window_elimination` off | `row_number() = 1`, 10,000 keys | 0.06 | 0.29 |
| | The same, with up to a million keys | 0.20 | 0.40 |
| `outer_join_simplification` off | `LEFT JOIN ... IS NULL` | 0.11 | 0.11 |
| `statistics_propagation` off | `GROUP BY date_part(...)` | 0.32 | 0.28 |
| `date_trunc` hidden | A filter on one day of 231, in Berlin, over sorted rows | 0.004 | 0.58 |
| A cast to `DATE` hidden | The same | 0.23 | 0.27 |
| A check for PM | A cast of text to `TIMESTAMP` | 0.14 | 0.38 |
