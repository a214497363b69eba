# Z11: `cancel NAME` stops other jobs if a folder has that name

Kind: other promise
Status: open

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; plain use. Promise 24e.

The working folder has `billing.sql` and `billing/tax.sql`. `braid cancel billing` exits with 0 and cancels `tax`, which it says. `billing` goes on and publishes. A repeat says "no such job is waiting or running", with exit code 0, while `billing` waits. Seen 3 of 3 times.

Cause: `jobNamesIn` in cmd/braid/cancel.go prefers a folder with `.sql` files, and the job is never looked for. Fix: refuse a word without a slash that means both, and advise `./billing` or the job's id.

## What has been done

No fix has been tried yet. `check/bugs/Z11_cancel_of_a_name_stops_a_folders_jobs.py` still shows it with DuckDB 2.0.1, and is expected to fail.
