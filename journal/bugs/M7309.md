# M7309: A retried night reads the staging table of a later night that another user has run, and inserts that day twice.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

Wrong rows in a SQL table, with exit code 0 and no warning. Plain use. Promise 70: "A retry is refused once a later night has changed a table that it reads or would replace" (docs/scheduling.md).

A folder has `CREATE OR REPLACE TABLE staged AS ... WHERE day = $day` and `INSERT INTO facts ... FROM staged`. The scheduler's night 1 fails at the INSERT. An administrator mends the cause, and runs night 2 under their own name.
The scheduler then repeats night 1 with its request id and `--retry`, and exits with 0. The table has day 2 twice, and day 1 not at all. If one user runs both nights, the retry is refused.

A lone `INSERT` that had failed was also retried on its source's new rows, after an `UPDATE` of that source. docs/sql.md says that "a failed query cannot be retried once its SQL tables, views or macros have changed".

## The cause

`WasOvertakenBy` in `internal/ledger/deferred.go` counts only deferred jobs of the same user, since their lists are the submitter's own word. The retry is bound anew, so it finds whatever `staged` now is. `refuseLaterTable` guards only the table that is written.

## The fix

`WasOvertakenBy` counts any user's later night, by the table, view or macro that its statement was accepted to change, and not by the submitter's lists.
A night is a folder's statement, or a statement with another date among its parameters.

A statement that is neither still does not refuse a retry, since that is how the cause of a failure is mended.
So a lone `INSERT` is still retried on its source as an `UPDATE` has left it.
It costs no speed.

## The test

`check/bugs/M7309_retry_reads_a_staging_table_of_another_users_night.py`.
