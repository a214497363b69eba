# Y14: `region=eu/day=D` is not seen to lie inside `day=D`

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 59. History is exported again with one more partition column. Below the day that is refused; above it the load passes, and each row counts twice.
Cause: `checkNesting` in `internal/ledger/partition_names.go` goes by `lineage`, which has only prefixes.
Fix: one partition is inside another if it has all of its terms, in any order, as `selects` has it. `scope.covers` and `checkReplace` have the same prefixes, so by reading `--replace` misses such rows too.

## What has been done

No fix has been tried yet. `check/bugs/Y14_partition_inside_another_under_a_new_top_folder.py` still shows it with DuckDB 2.0.1, and is expected to fail.
