# Q17: Three rare forms give DuckDB's wrong answers

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answers; promise 1. `Q17_three_rare_forms_give_duckdbs_wrong_answers.py`. Every run.

`ends_with` ignores COLLATE (upstream 9db5b3dab15). A pattern that begins with `(?:)` matches only at the start (782fbe7b434). `ORDER BY #2` after `unnest` of a struct sorts by another column (969d33d9df5).
**2.0.1 lacks the fixes.** **Fix.** Take the patches, or refuse these forms.

## What has been done

No fix has been tried yet. `check/bugs/Q17_three_rare_forms_give_duckdbs_wrong_answers.py` still shows it with DuckDB 2.0.1, and is expected to fail.
