# M5309: An incremental dbt model rounds or cuts its new values once their column has become text.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "A value that a cast would change fails the model" (docs/dbt.md).

On night 2 the model's query gives a column as text, and the run succeeds. `'1.005'` is stored as 1.01 in a `DECIMAL(10, 2)`, and `'2027-01-05 23:30:00'` as a bare date.
`'2027-01-05 23:30:00+05'` loses its offset, so it is five hours off, and `'9007199254740993'` loses its last digit in a `DOUBLE`. The same 1.005 as a number fails the model. It repeated 3 times in 3.

## The cause

`braid_widen` in `macros/types.sql` leaves out the check if the new type is `VARCHAR` and the stored one is no integer, since a date's text may be spelled otherwise afterwards.

## The fix

A text is now checked for every type, by its value and not its spelling: a number by its significant digits, and a time as an instant (`text_keeps_its_value`).

## What it cost

A list or a struct that a text spells much otherwise than DuckDB does fails the model, until that casts it.

## The test

`check/bugs/M5309_dbt_rounds_new_values_once_their_column_is_text.py`. Also `TestTextForATypedColumn` in the adapter's `tests/test_widening.py`.
