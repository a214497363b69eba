# M5319: Six of braid-spark's functions differ from Spark on edge values.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use.

| | Spark | Translated |
|---|---|---|
| `concat_ws(',', array(tag))`, where `tag` is NULL | The empty text | NULL |
| `corr(x, y)` of one row | NULL | NaN |
| `to_utc_timestamp('2027-10-31 02:30:00', 'Europe/Berlin')` | 00:30 | 01:30 |
| `try_cast('05-01-27' AS DATE)` | NULL | 0005-01-27 |
| `try_cast('1_0' AS DOUBLE)` | NULL | 10 |
| A `DECIMAL(2, 2)` of 0.5 as a string | `0.50` | `.50` |

## The cause

Their templates in `functions.py`, and `Writer.cast`.

## The fix

None yet. The finder proposed this. Mend each template, or add the difference to the manual's list.

## The test

`check/bugs/M5319_spark_functions_differ_on_edge_values.py`.
