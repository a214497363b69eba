# M3240: A Postgres query fails if one parameter is compared with `extract` and also given to `make_date`

Kind: broken promise
Status: fixed

## Who found it

The tester of the clients saw it [once](../testers/drivers-parameters.md), and the next one repeated it.

## How it showed

With asyncpg, `extract(year FROM d) = $1 AND d >= make_date($1, 1, 3)` fails on `make_date(HUGEINT, ...)`. It showed in every run. 571efa79 and a81cffc7 answer it, so it is a regression.

## The cause

`allowFractions` (pgwire/catalog/parameters.go), from the fix of [M2827](M2827.md), makes a `numeric` of the parameter whatever its other uses are.

## The fix

If the query does not bind with the widened types, each parameter is widened alone, and stays an integer where the query needs that. So the query's other parameters still keep their fractions.

## What it cost

Such a query is bound again for each widened parameter. asyncpg cuts a fraction from the parameter that stays an integer, as it does for any integer in Postgres.

## The test

`TestParametersKeepTheirMeaning` in `internal/serve/pgwire`, which fails without the fix. `check/bugs/M3240_parameter_beside_extract_is_no_integer_argument.py` plays it on real processes.
