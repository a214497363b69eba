# Y19: A first night of blanks makes later numbers text

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 1 and 60. A field of spaces is NULL beside numbers. If the first load has only those, the column is `VARCHAR` for good, and later numbers go into it with no notice: `max` is 9 for 120.
JSON's `""` does the same. It is akin to R8 and R9, but has a line of its own.
Cause: `scalarType` in `internal/textfile/shape.go` (`k != blank`); and `agree` in `internal/load/columns.go` lets text swallow any inferred type in silence.
Fix: give blanks the open type. A notice in `agree` would show all three.

## The fix

The rules for [types on the way in](../types-on-the-way-in.md) refuse such a load until `--type` is given. That flag is the cost.

## The test

`check/bugs/Y19_blank_first_night_makes_numbers_text.py` showed it at `571efa79`, and is right now.
