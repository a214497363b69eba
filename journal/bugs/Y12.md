# Y12: A label that stays away for more than one period is not missed

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 4 and 6d, and "A missing label does hold the job". An hourly table has no `region=us` for all of yesterday. `WHERE day = yesterday AND region = 'us'` gives 0 rows, with no warning.
A daily table waits, but only on the first night: on the second it also gives 0 in silence, and a job over several days has no warning of the gap.
Cause: `filling` and `Doubts` in `internal/await` look only at the newest needed period, and `missingLabels` wants the label in each of the three before it.
Fix: judge every needed period, by the periods before the label's gap began.

## What has been done

No fix has been tried yet. `check/bugs/Y12_label_that_stays_away_is_not_missed.py` still shows it with DuckDB 2.0.1, and is expected to fail.
