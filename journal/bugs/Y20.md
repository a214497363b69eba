# Y20: A nested decimal is rounded to a `FLOAT`

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 60. In one load, a field that is `FLOAT` in one file and `DECIMAL(5,2)` in another becomes `FLOAT`, and 913.01 is stored as 913.010009765625. As a column it becomes `DOUBLE`.
Cause: `widenFloats` in `internal/kernel/infer.go` looks only at whole columns, and the check by casting back rounds the error away. Fix: descend into nested types.

## What has been done

No fix has been tried yet. `check/bugs/Y20_nested_decimal_is_rounded_to_a_float.py` still shows it with DuckDB 2.0.1, and is expected to fail.
