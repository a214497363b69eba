# M3247: A parameter that is compared with columns of two types is described as text, so asyncpg's query fails

Kind: broken promise
Status: open

## Who found it

The tester of the clients.

## How it showed

With asyncpg, `d >= $1 AND ts >= $1` on a `DATE` and a `TIMESTAMP` fails with "Cannot compare values of type DATE and type VARCHAR". That is the usual way to give a partition and a time one bound.
So do `k >= $1 AND n >= $1` on a `BIGINT` and an `INTEGER`, and the optional filter `$1::int IS NULL OR k >= $1`. With `=`, the driver says "expected str, got int".
It showed in every run, also in 571efa79 and a81cffc7, so it is no regression. The same cast at every use of the parameter avoids it.

## The promise

asyncpg's prepared statements are supported (docs/clients.md). Postgres gives such a parameter the type of its first use; that was not run here.

## The cause

By reading, DuckDB gives no type to a parameter whose uses disagree. `inferParameters` (pgwire/catalog/describe.go) then leaves it as text.

## The proposed fix

Ask for each use under its own name, and take the type that holds them all. Taking the first would let the driver cut a time to a date. That would also show when [M3240](M3240.md) must keep the narrow type.

## What has been done

No fix has been tried. `check/bugs/M3247_parameter_beside_two_types_is_text.py` is expected to fail.
