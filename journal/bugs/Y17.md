# Y17: A `UUID` column rewrites later ids

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 40a and 60. After a night of UUIDs, ids of 32 hex digits come back with dashes, and capitals as small letters; two different texts became one key. One load of both nights keeps them.
Cause: `check` in `internal/textfile/target.go` leaves `otherFamily` to DuckDB's cast. So `BOOLEAN` takes `N`, `NO`, `t` and `1`.
Fix: accept only what `kindOf` would have inferred, unless the type is named; and let `UUID` widen to `VARCHAR`.

## The fix

The rules for [types on the way in](../types-on-the-way-in.md) refuse such a load until `--type` is given. That flag is the cost.

## The test

`check/bugs/Y17_uuid_column_rewrites_later_ids.py` showed it at `571efa79`, and is right now.
