# M7: A condition that casts in other ways still fails on rows that a join has dropped

Kind: broken promise
Status: fixed

## How it showed, and its cause

An independent reader found this while trying to break [B11](B11.md), whose fix goes by a list of the casts and functions that can fail. Text compared with a date or an integer, a cast to a narrow `DECIMAL` and a cast
of a list are not on it, so the job fails where DuckDB answers. No answer is wrong.

## The fix

The list is turned round (`rel/failing.go`). A condition is tried only once if each of its steps is known to have a value for all operands: a comparison of values of one kind, a widening cast,
arithmetic on floats or narrow decimals, or one of a list of functions. DuckDB gives the operands' types. All else, even arithmetic on integers, is tried twice as in B11.

## What it cost

More conditions are computed twice, and their columns cross the links with the rows that pass. More operands of IN may take a further stage. Planning asks DuckDB for a few more types.

## The test

`TestNoKindOfConditionFailsOnRowsThatAJoinHasDropped` in `internal/plan`, which failed without the fix; `TestAConditionThatCannotFailIsTriedOnlyOnce` for the other side; and M7_other_conditions_fail_on_dropped_rows.py.

## Attempts to break it

Two independent readers tried over 120 more conditions above a join. Those that failed are [M255](M255.md), and [M258](M258.md), which is open. None gave a wrong answer.
