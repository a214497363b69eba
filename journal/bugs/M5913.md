# M5913: A Python function's default value shows every user SQL on a closed table.

Kind: security
Status: fixed

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Security, minor. Plain use. "A user who may not read a table cannot see its columns, nor the SQL and errors of others' jobs on it" (docs/security.md).

A parameter may have `DEFAULT (SELECT max(salary_band) FROM staff WHERE name = '...')`. A user who may not read `staff` sees that text in `braid tables`, in `braid jobs --json`, and in the error of a call with wrong arguments. They cannot run it, so no rows are shown.
A macro that reads the table is hidden from them, and a macro's default may have no subquery. It repeated 3 times in 3.

## The cause

`checkFunction` in internal/serve/service/environments.go gives every function empty sources, and does not bind its defaults.

## The fix

No default may have a subquery. The check is in the one function that macros and Python functions share.

## What it cost, and what is left

A function that has such a default cannot be created again as it is. Those that exist are still listed.

## The test

`check/bugs/M5913_python_functions_default_shows_sql_on_a_closed_table.py`.
