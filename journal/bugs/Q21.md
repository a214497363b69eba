# Q21: JSON of a bare fraction cannot be read, and a row with an array crashes a join

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Failure and crash; rare types; promise 1a. `Q21_json_of_a_fraction_and_a_row_with_an_array_fail.py`. Every run.

`to_json` of a DECIMAL(16, 16) writes `-.25`, so the output cannot be read (upstream da1e9cb3dae). A join on `row(x, array_value(...))` kills the kernel's process (89800e63386). **Fix.** Move to 2.0.1.

## The fix

The move to DuckDB 2.0.1 mended it, at no cost of its own.

## The test

`check/bugs/Q21_json_of_a_fraction_and_a_row_with_an_array_fail.py` showed it at `571efa79`, and is right now.
