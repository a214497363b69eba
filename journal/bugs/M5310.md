# M5310: braid-spark gives other rows for Hive's form of GROUPING SETS.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use. For M5310 to M5319 the promise is docs/from-spark.md: the translator "refuses anything else by name", and "These differences remain". None of these is in that list.

`SELECT depot, mode, sum(kg) FROM sales GROUP BY depot, mode GROUPING SETS ((depot), (mode), ())` gives five subtotals in Spark. Translated, it gives no subtotal, and each of the three detail rows three times. It repeated 3 times in 3, as did M5311 to M5319.

## The cause

`simplified` in `adapters/braid-spark/braid_spark/reading.py` mends `WITH ROLLUP` and `WITH CUBE`, but passes this form on. DuckDB then adds the listed columns to each set.

## The fix

None yet. The finder proposed this. Drop the list of columns where no comma comes before `GROUPING SETS`.

## The test

`check/bugs/M5310_spark_grouping_sets_after_columns_give_other_rows.py`.
