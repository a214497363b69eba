# M2246: A repeated `CREATE TABLE` in `braid sql` keeps the old rows without the warning that `braid submit` gives

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools, from a lead that an earlier tester had seen once.

## How it showed

It takes plain use. `braid sql --request-id night 'CREATE OR REPLACE TABLE total AS ...'` finishes, and its input then gains rows. The same command prints "CREATE TABLE total: 1 row" and exits with 0, as if it had run.
The table keeps the sum 1 for 21, and nothing warns. `braid submit --wait` with that request does warn. It showed in every try.

## The promise

docs/scheduling.md says that braid does not present an old result as a fresh one, and that a repeat whose tables have changed "finds the job, and warns" (promise 16).

## The cause

It is that of P6, for statements. Only `checkFound` in cmd/braid/submit.go reports a job's `ChangedInput`, and `braid sql` does not reach it for a statement.

## The proposed fix

Make the fix of P6 cover statements too, including `INSERT` and the other writes.

## The fix

It has the cause and the fix of [P6](P6.md).

## What it cost

Nothing.

## The test

`check/bugs/M2246_repeated_create_table_keeps_old_rows_in_silence.py`, which shows the bug without the fix.
