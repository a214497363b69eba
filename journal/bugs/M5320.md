# M5320: A dbt run that is stopped while an append model waits adds its rows beside the next run's.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: a scheduler ends dbt with SIGTERM while a model waits for a late site. "If dbt stops, ... the night stops. Continue with `dbt retry`" (docs/dbt.md). Promise 75: "A failed dbt model stays as it was, also after ... a kill".

An `append` model selects the day that a variable names, and waits for that day's seal. dbt gets SIGTERM, and `dbt run` is started again. Both runs' `INSERT`s now wait in the cluster.
When the day is sealed both take effect. dbt reports success, and the day's row is there twice. After SIGINT it is there once. It repeated 3 times in 3.
A model that reads itself, a `merge`, a `delete+insert` and a staged model each had the row once.

## The cause

A write outlives its connection, and `add_query` in `adapters/dbt-braid/dbt/adapters/braid/connections.py` draws a new resend id in each run. Nothing looks for the last run's statement.

## The fix

None yet. The finder proposed this. Before a model runs, cancel or wait for its own unfinished jobs, which its signature already names. Cancel on SIGTERM too, though that would not cover SIGKILL.

## The test

`check/bugs/M5320_stopped_dbt_run_appends_its_rows_beside_the_next_run.py`.
