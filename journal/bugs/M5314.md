# M5314: braid-spark compares a FLOAT column with a decimal in 32 bits.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use.

For the `FLOAT` scores 0.1, 0.3 and 0.7, `WHERE score > 0.1` gives three rows in Spark, and two when translated. `WHERE score >= 0.7` gives none in Spark, and one when translated. `score / 3` and `score * 3.0` also have only 32 bits.

## The cause

`Writer.alike` and `arithmetic` in `writing.py` convert only text, and `kinds.py` has one kind for both widths. Spark widens both sides to `DOUBLE`.

## The fix

None yet. The finder proposed this. Cast a `FLOAT` to `DOUBLE` wherever Spark does.

## The test

`check/bugs/M5314_spark_float_column_is_compared_in_32_bits.py`.
