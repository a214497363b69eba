# M2831: After a load has widened a column, an open asyncpg connection cuts its parameters to the old type, and counts other rows than a new one

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

A connection runs `SELECT count(*) FROM t WHERE k >= $1` while `k` is a `BIGINT`. A later load brings 2.25, and the column becomes a `DOUBLE`. With 2.5, the same call now counts the rows 2, 2.25 and 3, and a new connection counts only 3.
It showed in every run, and lasts as long as the driver caches the statement. Postgres also keeps a prepared statement's parameter types, but there a type changes only by `ALTER TABLE`, and here by an ordinary load.

## The promise

"If a prepared statement's columns change, it gets the error that makes drivers prepare it again", and braid keeps a driver's numbers exact or refuses the query (docs/clients.md).

## The cause

`infer` (pgwire/statement.go) keeps the first parameter types for good, and asyncpg truncates a number that it must send as `int8`. `checkColumns` compares only the result's columns, which are the same for a count.

## The fix

Each `Bind` of a statement whose types came from tables infers them again. If the client was told others, it gets the error that makes drivers prepare the statement again.

## What it cost

One more read of the catalog for each run of such a statement.

## The test

`TestParametersKeepTheirMeaning`. `check/bugs/M2831_cached_statement_cuts_parameters_after_a_load_widens.py` plays it on real processes.
