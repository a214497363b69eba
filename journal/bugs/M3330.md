# M3330: Over Postgres, a parameter for a `REAL` column gets 64 bits if the statement divides by `CAST(x AS FLOAT)`, so a `DELETE` takes other rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the last fixes.

## How it showed

A `REAL` column has 0.1. With asyncpg, `WHERE f = $1 AND kg / CAST(n AS FLOAT) > 0` counts no row for 0.1, and nor do `f <= $1` and `f = ANY($1)`.
`DELETE ... WHERE f > $1 AND kg / CAST(n AS FLOAT) > 0` deletes that row too. `CAST(j ->> 'a' AS FLOAT)` does the same. It showed in every run.
It is a regression: dfaaaf3e is right in every case. The user has cast nothing on the parameter, and braid itself has described it as a `float4`.

## The promise

A job's values equal those of a single-site run. DuckDB and Postgres both give the parameter the column's 32 bits. docs/clients.md says that "`REAL` keeps 32".

## The cause

`Decoder.Literal` (pgwire/value/literal.go) writes a `float4` into the SQL as `'0.1'::FLOAT`, and a list as `[...]::FLOAT[]`.
`floatsToWiden` (pgwire/numeric_use.go), the fix of [M3243](M3243.md), runs after the values are in, and takes those casts for the user's own.

## The fix

A statement's own casts are widened before its values are written into it. No cast then asks for 64 bits, so those of the values keep 32.

## What it cost

A statement that mentions `FLOAT` is read once more for each set of values.

## The test

`check/bugs/M3330_real_parameter_is_widened_beside_a_cast_divisor.py` shows the bug without the fix.
