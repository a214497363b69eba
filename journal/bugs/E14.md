# E14: DISTINCT ON ignores a subquery's ORDER BY if the answer is sorted by its key

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: "The ORDER BY of a subquery or a WITH entry holds for a LIMIT, DISTINCT ON, ...". `SELECT DISTINCT ON (parcel) parcel, scanned FROM (FROM scans ORDER BY scanned DESC)` gives each parcel's newest scan, as in DuckDB. With `ORDER BY parcel` added at the end,
DuckDB still does, and braid gives any scan: in the test, the oldest. Sorting an answer for display thus changes its rows. "The latest row for each key" is among the commonest queries, though it is more often written with both terms in one ORDER BY.

Cause: internal/plan/bind/select.go:257-259 uses the rows' own order only if the block has no ORDER BY at all. Fix: append `k.node.RowOrder()` to the block's order, as its last terms. Doing the same for a window's or an aggregate's own ORDER BY would also break their ties as DuckDB does.

Evidence: reproduced 3 of 3 times with E14_distinct_on_loses_order.py.

## The fix

The rows' own order now breaks the ties of DISTINCT ON's ORDER BY, and of that of a LATERAL with a LIMIT.

## What it cost

The terms of the inner ORDER BY cross the links with the rows.

## The test

Two queries in `internal/plan/testdata/cases.sql`, which failed without the fix.

## Attempts to break it

An independent reader found DISTINCT ON right over WITH entries, a LIMIT, a UNION ALL, `unnest` and a step that is not split. The same fault remained in `row_number`, `lag`, ordered aggregates and a scalar subquery with
`ORDER BY ... LIMIT 1`. Their ties now follow the subquery's order too, as do those of any window that goes by rows and not by peers (`TestASubquerysOrderBreaksTies`, which failed before).
The ties of a plain ORDER BY stay open: DuckDB's own `ORDER BY ... LIMIT` did not keep the inner order either.
