# E4: BETWEEN and IN skip splits that have matching rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: "How a query is split changes only the bytes on the links". DuckDB gives all the operands of a BETWEEN or an IN one type. Pruning takes them apart into single comparisons, in which a text literal takes the column's type. So over a
TIMESTAMP or DATE column, `ts BETWEEN '2020-01-03 15:00:00+09' AND now()` is judged without its offset, and hours of rows are never read: 12 rows where DuckDB has 18. So is `'...T12:00:00Z'` under `--time-zone America/New_York`.
An ISO time from a scheduler with `now()` as the other bound is a likely filter. The wait for late sites uses the same test. A rare sibling: the upper bound of a long string is too low if its 49th character is U+10FFFF.

Cause: internal/plan/split/pruning.go:102-105, and internal/kernel/stats.go:39. Fix: cast the constants to the whole condition's type before they are taken apart, or prune a BETWEEN or IN only if its constants are all text or all of one type. Mark the string's bound inexact.

Evidence: reproduced 3 of 3 times with E4_pruning_drops_rows.py (five cases).

## The fix

The constants of a BETWEEN or an IN are put into a list with the split's bound before they are compared, which gives them the type that the whole condition has. Lists of only text, or of only
small integers, need no such step. A long string whose bound would be too low is marked inexact, and skips nothing.

## What it cost

Nothing.

## The test

`TestPruningNeverSkipsAMatchingRow` in `internal/plan` tries random filters, with offsets, mixed types and a change of clocks, against DuckDB. It failed without the fix.

## Attempts to break it

An independent reader tried about twenty filters by hand: NOT BETWEEN, a constant between a column and `now()`, lists, `= ANY`, a filter carried across a join, booleans, decimals,
integers beyond a double's digits, TIMESTAMP_S and collated constants. Each counted DuckDB's rows.
