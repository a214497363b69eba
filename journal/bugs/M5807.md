# M5807: A Python function that returns NumPy days for a TIMESTAMP gives every second row 1970, and the others another row's day.

Kind: wrong answer
Status: fixed

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Wrong answer. Plain use. A handler may return "a pyarrow or NumPy array, a pandas series or a list" (docs/python.md), and "Exact" in docs/guarantees.md.

The function is `RETURNS TIMESTAMP`, and its handler is `ts.to_numpy().astype('datetime64[D]')`, which is the usual way to find a day's start. For 1 to 6 January the job gives 1 January, 1970-01-01, 2 January, 1970-01-01, 3 January and 1970-01-01.
Nothing fails or warns. The first row is right, so a trial with one row passes. With a further `.astype('datetime64[s]')` all six are right.
It repeated 4 times in 4.

## The cause

`as_array` in internal/kernel/python/runner.py calls `pa.array(given, type)`. For an array of days, pyarrow 27.0.0 then reads each 64-bit value as two of 32 bits. `pa.array(given).cast(type)` is right.

## The fix

`runner.py` no longer asks pyarrow to convert what it would change. NumPy's times are brought to microseconds or nanoseconds, converted as they are, and cast safely.

## What it cost, and what is left

Nothing.

## The test

`check/bugs/M5807_python_functions_days_become_1970_and_move_to_other_rows.py`.
