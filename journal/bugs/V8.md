# V8: An older job takes the name of a newer one that has been forgotten

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester who reviewed the design found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer. Promise 13. 2 of 2 runs. It needs a job that waits for longer than `history`.

A job waits for a seal, and a newer job of its name fails. The failure passes `history`, the seal comes, and `get NAME` gives the older job's rows with exit code 0. Without the expiry it is refused. The same was seen once for a newer job that had finished and been dropped.

Cause: `outdates` in keep/decide.go keeps a record only if some output has the name at that moment. It does not look for older jobs that may yet finish.
Fix: as for V3. By reading, a `retry` of an older failed job does the same.

## What has been done

No fix has been tried yet. `check/bugs/V8_older_job_takes_the_name_of_a_forgotten_one.py` still shows it with DuckDB 2.0.1, and is expected to fail.
