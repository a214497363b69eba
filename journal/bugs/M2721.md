# M2721: through a Postgres client, `round(x::numeric, n)` rounds the binary error of a REAL column, so 0.35 becomes 0.3

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to names and clients.

## How it showed

`round(kg::numeric, 1)` gives 0.3 for the REAL 0.35, and `round(x::numeric, 2)` gives 2.67 for 2.675. It showed in every run.
This is a regression from 4191c263: 66e960da gives 0.4 and 2.68.

## The promise

Each value equals that of a single-site run. DuckDB gives 0.4 and 2.68, and Postgres casts a `real` by its six significant digits, with the same result.

## The cause

`useOfCast` (pgwire/numeric_use.go) gives the cast seven spare places. That hides the error of a DOUBLE, but a REAL has only seven digits, so 2.675 becomes 2.674999952.

## The proposed fix

Cast through the value's shortest text, as in `x::VARCHAR::DECIMAL(38, s)`, which is right for both widths. Or choose the spare places by the operand's type.

## The fix

A cast that is widened, in `round` or in a division, goes through the value's text.

## What it cost

Such a cast of a boolean fails, as it does in Postgres. Cast it to `int`. The text takes time, which was not measured.

## The test

`check/bugs/M2721_round_of_a_real_cast_to_numeric_rounds_its_binary_error.py`, which shows the bug without the fix.
