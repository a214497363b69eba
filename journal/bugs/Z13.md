# Z13: `wait` passes a name whose newest job has failed in another case

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use, with the default policy. Promise 13.

`total` has finished, and `Total` is refused. `get total` says that the name's newest job has failed, but `wait total` exits with 0. Seen 3 of 3 times.

Cause and fix: those of V3. `Service.find` goes by the exact spelling.

## What has been done

No fix has been tried yet. `check/bugs/Z13_wait_passes_a_name_whose_newest_job_failed.py` still shows it with DuckDB 2.0.1, and is expected to fail.
