# M3006: `k <> ALL(%s)` fails for a list of digit strings from psycopg's `ClientCursor`

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

On a column of text, `k <> ALL('{10,20}')` fails with "Cannot compare values of type VARCHAR and INTEGER". `k = ANY('{NULL,01,2}')` fails too. It showed in every run, and in a81cffc7 too.

## The promise

The Postgres clients work, with their arrays (docs/clients.md). Braid's own error for `NOT IN $1` advises `<> ALL($1)`.

## The cause

`membership` (pgwire/literals.go), the fix of [M2829](M2829.md), covers only `= ANY`, and only a list whose first element is not NULL. The others still have their elements' types guessed.

## The fix

`membership` reads those forms too.

## What it cost

Nothing that was measured.

## The test

`check/bugs/M3006_all_of_a_list_of_digit_strings_fails.py`, which shows the bug without the fix.
