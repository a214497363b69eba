# M5809: A Python function's 0.75 becomes 0 inside a list or a struct of integers, and in a UBIGINT.

Kind: wrong answer
Status: fixed

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "Exact" in docs/guarantees.md.

A handler returns 0.75, 1.75 and so on in a list. For `RETURNS BIGINT` the job fails with "returned values that do not fit its type". For `BIGINT[]`, `STRUCT(n BIGINT)` and `UBIGINT` it gives 0, 1 and so on, where a cast in SQL gives 1, 2.
In one run each, I also saw a text become the list of its letters under `VARCHAR[]`, a probability of 0.01 become `true` under `BOOLEAN`, and a two-dimensional masked array lose its mask.
It repeated 4 times in 4.

## The cause

`as_array` in internal/kernel/python/runner.py knows that pyarrow cuts fractions, but avoids that only for a signed or small integer at the top level.

## The fix

`runner.py` no longer asks pyarrow to convert what it would change. A fraction in place of an integer fails the job at any depth, as does a text in place of a list. A masked matrix keeps its mask.

## What it cost, and what is left

Python values of nested types are walked once more. A number for a `BOOLEAN` is still true unless it is zero, as in a cast.

## The test

`check/bugs/M5809_python_functions_fractions_are_cut_off_inside_lists.py`.
