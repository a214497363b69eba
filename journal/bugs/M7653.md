# M7653: A Python function's map becomes {key=value} in every row, if its entries are dicts.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, after the fixes of M5809.

## How it showed

A wrong answer, and a regression: a97ca6ca is right. Plain use, but rare. Promise 94: a function gives its value for each row.

A handler returns `[{"key": "a", "value": "0"}]` for a `MAP(VARCHAR, VARCHAR)`, which pyarrow accepts. Every row comes back as `{key=value}`. For a map of numbers the job now fails.
Two other forms that a97ca6ca returned rightly now fail the job: a NumPy record array for a `STRUCT`, and `bytes` for a `UTINYINT[]`.

## The cause

`fitted` in `internal/kernel/python/runner.py` unpacks each entry with `for key, item in pairs`. A dict gives its two keys.

## The fix

A map's entry that is a dict is read by its keys. NumPy's records, and bytes for a list of integers, are accepted again.

## What it cost, and what is left

Nothing.

## The test

`check/bugs/M7653_python_map_of_entries_becomes_key_and_value.py`.
