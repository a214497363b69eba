# M5811: An INTERVAL of over 292 years in hours reaches a Python function as another value.

Kind: wrong answer
Status: open

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Wrong answer. Plain use, with a rare value. "Exact" in docs/guarantees.md. Other types "which Arrow does not hold exactly" are refused by `CREATE FUNCTION`.

A function that returns its argument gives -2,124,095 hours for `to_hours(3000000)`. Two million hours come back unchanged. `to_seconds` of a time in milliseconds is beyond that limit.
It repeated 4 times in 4.

## The cause

`toArrow`, as called in internal/kernel/duck/python.go, has DuckDB turn microseconds into nanoseconds, which overflows unchecked. That is inferred from the values.

## The fix

None yet. The finder proposed this. Fail the job on an interval whose nanoseconds do not fit in 64 bits.

## The test

`check/bugs/M5811_python_function_gets_a_long_interval_wrapped_round.py`.
