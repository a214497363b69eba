# W15: `braid sql` drops an output that it could not print

Kind: other promise
Status: open

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; an ordinary fault (a full temporary folder). Promise 29, and "dropped once it has been printed" in `sql --help`.

The parts are fetched, but there is no room for the CSV. No row is printed, and the output is gone, so the job must be run again.

Cause: cmd/braid/sql.go begins `Discard` before `export` and `printTable`. Fix: drop only after they succeed, and otherwise advise `braid get`. By reading, a full disk behind standard output does the same.

## What has been done

No fix has been tried yet. `check/bugs/W15_sql_drops_an_output_that_it_could_not_print.py` still shows it with DuckDB 2.0.1, and is expected to fail.
