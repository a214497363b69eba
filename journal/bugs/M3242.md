# M3242: Over Postgres, JSON that is cast to `numeric` in a division or in `round` fails on a quoted number or a null

Kind: broken promise
Status: open

## Who found it

The tester of the clients.

## How it showed

A column has `12` and `"7"`, and so is loaded as `JSON`. `v::numeric / 100` and `round(v::numeric, 1)` fail with "Could not convert string '"7"' to DOUBLE".
`(o->'a')::numeric / 100` fails in the same way on a JSON `null`. It showed in every run, and in a81cffc7 too.
571efa79 answers all of them, and `v::numeric * 1` still works. The failure depends on the rows, so it can first come in any night.

## The promise

A Postgres client's SQL is DuckDB's (docs/clients.md).

## The cause

`castUse.forms` (pgwire/numeric_use.go), since the fix of [M2721](M2721.md), casts through `VARCHAR`. The text of JSON keeps its quotes, and spells a null as a word.

## The proposed fix

Go through text only for a `REAL` or a `DOUBLE`, as by `typeof`, which would mend booleans too.

## What has been done

No fix has been tried. The rewrite sees only words and no types, and to ask `typeof` it would have to repeat the operand.
Reading the field with `->>`, or a stated precision, avoids it. `check/bugs/M3242_json_cast_to_numeric_fails_in_a_division.py` is expected to fail.
