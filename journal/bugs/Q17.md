# Q17: Three rare forms give DuckDB's wrong answers

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answers; promise 1. `Q17_three_rare_forms_give_duckdbs_wrong_answers.py`. Every run.

`ends_with` ignores COLLATE (upstream 9db5b3dab15). A pattern that begins with `(?:)` matches only at the start (782fbe7b434). `ORDER BY #2` after `unnest` of a struct sorts by another column (969d33d9df5).
**2.0.1 lacks the fixes.** **Fix.** Take the patches, or refuse these forms.

## The fix

[The table of DuckDB's bugs](../duckdb-bugs.md) says where queries are rewritten. Beside a collation, `ends_with`, `suffix` and `prefix` are written with `starts_with`. A pattern with an empty group gets an empty capture at its start, and `ORDER BY #2` becomes `ORDER BY 2`.

## What it cost

Nothing for other queries.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `suffix-ignores-collation` and `empty-group-as-anchor` and `position-after-unnest`. `check/bugs/Q17_three_rare_forms_give_duckdbs_wrong_answers.py` shows the bug on real processes without the fix.
