# M7655: A Python function's NumPy days inside a list of timestamps become 1970.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, after the fixes of M5807 and M5809.

## How it showed

A wrong answer. a97ca6ca has it too, so those fixes are incomplete. Plain use, but rare. Promise 94: a function gives its value for each row.

A handler returns an array of `datetime64[D]` in each row of a `TIMESTAMP[]`. 1 January 2027 comes back as `1970-01-01 00:00:00.020819`. A struct that is given as a list of pairs, `[("a", 1.5)]`, still loses its fraction in a `BIGINT`.

## The cause

`as_array` in `internal/kernel/python/runner.py` converts NumPy's units only at the top. `fitted` looks into a list only if it holds integers or nested values, and into a struct only if it is a dict or a tuple.

## The fix

`fitted` converts NumPy's times at every depth, and looks into a struct that is a list of pairs.

## What it cost, and what is left

Lists of times are walked in Python.

## The test

`check/bugs/M7655_python_days_in_a_list_of_timestamps_become_1970.py`.
