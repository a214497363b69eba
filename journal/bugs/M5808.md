# M5808: A Python function's struct has NULL in each field whose name the handler spells otherwise, even only in case.

Kind: wrong answer
Status: open

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "Exact" in docs/guarantees.md. Names of fields ignore case everywhere else in braid's SQL.

The function is `RETURNS STRUCT(Score DOUBLE, Label VARCHAR)`, and its handler returns `{'score': ..., 'label': ...}` for each row. `f(k).score` is NULL in all rows, so a filter on the score finds nothing. With the type in lower case, all scores are there.
A pyarrow `StructArray` whose field has another name also gives only NULLs. Nothing fails or warns.
It repeated 4 times in 4.

## The cause

`as_array` and the cast in `values` (internal/kernel/python/runner.py) leave the matching to pyarrow, which compares names exactly, drops unknown fields and fills missing ones with NULL.

## The fix

None yet. The finder proposed this. Match fields without regard to case, at every depth, and fail the job on a field that the declared type lacks.

## The test

`check/bugs/M5808_python_functions_struct_fields_become_null.py`.
