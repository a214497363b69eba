# M5320: A dbt run that is stopped while an append model waits adds its rows beside the next run's.

Kind: wrong answer
Status: fixed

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

The adapter sets `braid.cancel_on_disconnect`, so a node cancels a statement whose client has gone, after SIGKILL too. To cancel the last run's jobs at the next start would miss one that finishes in between. If only the connection broke, the adapter's resend finds the job cancelled for that reason, and submits it anew. A node that stops or dies cancels nothing.

## What it cost

A broken connection to a live node starts the job again. If dbt and its node die together, the statement still goes on, as it does if dbt dies while the job publishes.

## The test

`check/bugs/M5320_stopped_dbt_run_appends_its_rows_beside_the_next_run.py`. Also `TestAModelThatWaitsForItsNode` in the adapter's `tests/test_contracts.py` has the resend.
