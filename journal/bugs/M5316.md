# M5316: braid-spark rounds a literal such as 0.19BD to a whole number.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use.

`kg * 0.19BD` gives 0.95 and 2.28 in Spark. Translated, it gives 0 and 0.

## The cause

SQLGlot makes the suffix a cast to a bare `DECIMAL`, which `Writer.cast` in `writing.py` prints as `DECIMAL(10, 0)`.

## The fix

None yet. The finder proposed this. Print such a literal as its digits.

## The test

`check/bugs/M5316_spark_decimal_literal_is_rounded_to_a_whole_number.py`.
