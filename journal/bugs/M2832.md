# M2832: asyncpg and pgx cannot pass an interval in `ts + $1`, or a value that is not text in `INSERT ... SELECT $1`

Kind: other promise
Status: fixed

## Who found it

The tester of the clients.

## How it showed

`seen + $1` with a `timedelta` fails: "No function matches ... '+(TIMESTAMP, TIMESTAMP)'". `INSERT INTO t (k) SELECT $1` asks for a string. Postgres infers these parameters' types.
pgx fails on the first too, and on the second with bytes. These are errors, and a cast on the parameter avoids them. They showed in every run.
Three more fail through asyncpg, and are not in the script. `round(price, $1::int)` of a decimal and `percentile_cont($1::float8)` cannot be described, since NULL stands in for the value. `date_part($1, day)` always ends in "cached statement plan is invalid", since its type depends on the value.

## The promise

The Postgres clients work, with their prepared statements (docs/clients.md, promise 39a).

## The cause

`simplify` (pgwire/catalog/describe.go) turns `x + $1` into `coalesce(x, $1)`, so the parameter gets the timestamp's type. A parameter that DuckDB does not settle, as in `round` or an insert's select list, becomes text.

## The fix

If a query does not bind with the inferred types, a parameter that is added to a time becomes an interval, and one that scales an interval becomes a double. A parameter in an insert's select list takes its target's type.
The three forms that are not in the script still give errors, since their results' types depend on the value. Write the value in the SQL there.

## What it cost

Nothing.

## The test

`TestParametersKeepTheirMeaning`. `check/bugs/M2832_asyncpg_cannot_send_some_ordinary_parameters.py` plays it on real processes.
