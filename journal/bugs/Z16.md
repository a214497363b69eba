# Z16: A job that was retried three times does not convert lost rows again

Kind: other promise
Status: open

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; an ordinary fault. Promises 38e and 20.

The first loss of a converted split fails such a job, which says to look at the site's disks. After two retries it starts again by itself and finishes. One more `retry` is the remedy, as the error says. Seen 3 of 3 times.

Cause: `attempt.relist` in driver/attempt.go counts `Try()`, which users' retries raise too. Fix: count new listings in the record, as `Rereads` are, and clear that count at a user's retry. Elsewhere, by reading: restarts for late loads use up the same count.

## What has been done

No fix has been tried yet. `check/bugs/Z16_retried_job_does_not_convert_lost_rows_again.py` still shows it with DuckDB 2.0.1, and is expected to fail.
