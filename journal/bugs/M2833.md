# M2833: asyncpg cannot filter a column of nanosecond instants by a parameter, and nor can any driver that sends a time with an offset as untyped text

Kind: other promise
Status: fixed

## Who found it

The tester of the clients.

## How it showed

A Parquet file with nanosecond instants loads as `TIMESTAMPTZ_NS`, which clients are shown as `timestamptz`. `WHERE seen >= $1` then fails: "Cannot compare values of type TIMESTAMPTZ_NS and type VARCHAR".
That holds for any value through asyncpg, and for `2027-01-04 10:00:00+00` without a type, which is how JDBC's `setTimestamp` sends it. `TIME_NS` and `BIGNUM` have the same trouble. It showed in every run.

## The promise

The Postgres clients work, with their time zones and prepared statements (promise 39a). The same text works as a literal.

## The cause

`parameterTypes` (kernel/duck/parameters.go) lacks these types, so the parameter is inferred as text. The description then puts a `VARCHAR` in its place, which does not bind.

## The fix

Those three types are now inferred too.

## What it cost

Nothing.

## The test

`TestParametersKeepTheirMeaning`. `check/bugs/M2833_parameter_cannot_filter_nanosecond_instants.py` plays it on real processes.
