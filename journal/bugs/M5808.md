# M5808: A Python function's struct has NULL in each field whose name the handler spells otherwise, even only in case.

Kind: wrong answer
Status: fixed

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

`runner.py` no longer asks pyarrow to convert what it would change. Fields are matched without regard to case at every depth, in dicts and in Arrow arrays, and one that the type lacks fails the job.

## What it cost, and what is left

A handler that returns extra keys now fails, and must leave them out. Python values of nested types are walked once more; lists of floats are not.

## The test

`check/bugs/M5808_python_functions_struct_fields_become_null.py`.
