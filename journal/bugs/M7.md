# M7: A condition that casts in other ways still fails on rows that a join has dropped

Kind: broken promise
Status: open

## How it showed, and its cause

An independent reader found this while trying to break [B11](B11.md), whose fix goes by a list of the casts and functions that can fail. Text compared with a date or an integer, a cast to a narrow `DECIMAL` and a cast
of a list are not on it, so the job fails where DuckDB answers. No answer is wrong.

## What was tried

Only B11's fix. The list should be turned round, to name what cannot fail.

## The test

M7_other_conditions_fail_on_dropped_rows.py is expected to fail.
