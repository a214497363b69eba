# M5311: braid-spark resolves a name that is both a column and an alias the other way round.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use.

`SELECT id, coalesce(kg, 100) AS kg FROM parcels ORDER BY kg * 2 DESC LIMIT 1` gives parcel 3 in Spark, which sorts by the alias. Translated, it sorts by the column, and gives parcel 2.
`SELECT coalesce(mode, 'other') AS mode, count(*) FROM parcels GROUP BY mode HAVING mode IS NULL` gives one row in Spark, which takes the column, and none when translated.
`SELECT ok, sum(i) AS i ... HAVING sum(i) > 4` is translated into nested aggregates, and fails.

## The cause

`translate_statement` in `adapters/braid-spark/braid_spark/__init__.py` leaves names to SQLGlot's `qualify`; I did not trace it further.

## The fix

None yet. The finder proposed this. Refuse a name in `HAVING` or in an expression of `ORDER BY` that is both an alias and a different column, or apply Spark's rule.

## The test

`check/bugs/M5311_spark_alias_that_hides_a_column_is_resolved_the_other_way.py`.
