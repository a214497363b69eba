# M5313: braid-spark loses the precedence of bitwise operators.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use.

`flags & 4 | flags & 1` gives 4, 1, 5 and 0 in Spark, for the flags 4, 1, 5 and 2. Translated, it gives 0, 1, 1 and 0. `flags | 2 ^ 3` differs too.

## The cause

The cause, inferred from the results: SQLGlot and DuckDB take `&`, `^` and `|` from left to right, and Spark binds them in that order.

## The fix

None yet. The finder proposed this. Parse them with Spark's precedence and print brackets, or refuse a mix without brackets.

## The test

`check/bugs/M5313_spark_bitwise_operators_lose_their_precedence.py`.
