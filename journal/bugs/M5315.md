# M5315: braid-spark parses a date into another century than Spark.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use.

`to_date('01/02/75', 'dd/MM/yy')` is 2075-02-01 in Spark, and 1975-02-01 when translated. `unix_timestamp('10:30:00', 'HH:mm:ss')` is 37800 in Spark, and -2208951000. With `hh:mm` and no `a`, 12:15 is 00:15 in Spark, and stays 12:15.

## The cause

`time_format` in `literals.py` uses one table for printing and for parsing, and `strptime` has other defaults.

## The fix

None yet. The finder proposed this. For parsing, refuse a format with `yy`, without a year, or with `hh` and no `a`, or correct its result.

## The test

`check/bugs/M5315_spark_date_formats_give_another_century.py`.
