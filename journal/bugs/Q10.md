# Q10: Grouping sets lose a key that is spelled in two ways

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promise 1. `Q10_grouping_sets_lose_a_key_spelled_two_ways.py`.

`GROUPING SETS ((t.depot, lane), (depot))` shows NULL for the depot in every row of the first set. So does an expression in one set with its alias in another. Every run.

**Cause.** `bind/group.go` `groupingSets` sees the repeated key and leaves the step to DuckDB, which takes it for two (upstream b6cc6f52d6b). **2.0.1 lacks the fix.** **Fix.** Merge the keys there, or refuse.

## What has been done

No fix has been tried yet. `check/bugs/Q10_grouping_sets_lose_a_key_spelled_two_ways.py` still shows it with DuckDB 2.0.1, and is expected to fail.
