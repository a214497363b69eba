# Q2: A step that is not split loses the `IS NULL` of an anti-join

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use, on 20 rows; promises 1 and 1a. `Q2_unsplit_anti_join_loses_its_is_null.py`.

`customers c LEFT JOIN orders o ON o.customer = c.id AND o.closed IS NULL WHERE o.customer IS NULL` gives 15 customers. With `ORDER BY name COLLATE nocase`,
`json_group_array` or `* RENAME` it gives 5, as if `o.closed IS NULL` were not there. DuckDB 2.0.0 and 2.0.1 both give 15 over tables. Every run.

**Cause.** `split/split.go` `opaque` runs the user's join over `braid_rows`, which takes no filters (`kernel/duck/scan.go`). The condition so stays an operator,
and DuckDB 2.0.0's `outer_join_simplification` erases it when it makes an anti-join (upstream 34cae830957). **Fix.** Disable that optimizer in `kernel/engine.go` `setJoinOrder`,
or move to 2.0.1, which has the fix.
**Also** inside a recursive WITH.

## The fix

The move to DuckDB 2.0.1 mended it, at no cost of its own.

## The test

`check/bugs/Q2_unsplit_anti_join_loses_its_is_null.py` showed it at `571efa79`, and is right now.
