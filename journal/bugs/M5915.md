# M5915: Whoever has a macro or a function can read, open and drop an administrator's closed table of that name.

Kind: security
Status: fixed

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Security. Plain use. "`ON FUTURE TABLE name` closes a table before its first row" (docs/security.md). docs/sharing.md gives owners to "the name of a job, table or view", and does not say that a function takes a table's name.

Bob creates the macro `bonus`. Later an administrator runs `REVOKE SELECT ON FUTURE TABLE bonus FROM PUBLIC` and `CREATE TABLE bonus AS ...`. Both succeed, since a macro and a table may share a name. Bob then reads the table, grants it to `PUBLIC` and drops it. Without the macro all three are refused. It repeated 2 times in 2, and also on c29452b6.
By hand, a Python function had the same effect, with no warning from either statement. It also kept a loader from loading a table of that name. A table that is computed from closed tables should still need their grants, which was not tried.

## The cause

`claimOf` in internal/serve/service/define.go gives a macro and a table the same claim, and an administrator may use another's name without taking it.

## The fix

A macro or a function of the schema public claims `name()`, and no longer the table's name. A macro without such a claim goes by the owner of the plain name, so those from earlier releases keep their owners. `braid user give` with a plain name hands over both, as before.

## What it cost, and what is left

A claim that an earlier release made for a macro cannot be told from one for a table or a job, so it still covers the table. An administrator ends that with `braid user give`.

## The test

`check/bugs/M5915_owner_of_a_function_reads_a_closed_table_of_that_name.py`.
