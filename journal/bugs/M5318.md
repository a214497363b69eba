# M5318: braid-spark accepts regular expressions that match otherwise in RE2.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use.

`line RLIKE 'ok$'` matches a value that ends in `ok` and a line break in Spark, and not when translated. `'^[a[b]]'` matches `b` only in Spark. `split(s, '|')`, `split(s, '\\b')` and `regexp_replace(s, 'b*', '-')`, which can match nothing, differ too.

## The cause

`regular_expression` in `literals.py` passes all of these on.

## The fix

None yet. The finder proposed this. Rewrite `$`, and refuse nested classes and, in `split` and `regexp_replace`, patterns that can match the empty text.

## The test

`check/bugs/M5318_spark_patterns_match_otherwise.py`.
