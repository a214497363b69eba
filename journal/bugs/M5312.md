# M5312: braid-spark changes a string that has a quote in it.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use.

`WHERE name = 'O''Brien'` finds O'Brien in Spark 4.3. Translated, it finds the row of OBrien. `'5\" pipe'` keeps its backslash, and finds nothing. `"a""b"` becomes `ab`.

## The cause

SQLGlot reads a doubled quote as two strings, which `simplified` in `reading.py` joins, and it does not decode `\"` inside single quotes, which `read` allows.

## The fix

None yet. The finder proposed this. Decode each string in the translator, by Spark's rules.

## The test

`check/bugs/M5312_spark_quotes_inside_a_string_change.py`.
