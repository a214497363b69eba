# Y15: A drop "at every site" leaves a site that spells the partition otherwise

Kind: other promise
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; 38c and 59 ("at any site"). One site has `port=New%20York`, and the other `port=New York`; both give the same value. The drop reports success, and one site's rows stay.
So it is with `Day=` beside `day=`, where jobs then wait for the site that did lose its rows. Under `--seal-by`, a seal in the plain spelling is accepted, and releases no job.
Cause: `selects` and `sealName` in `internal/ledger/table.go` compare text, and `checkSpelling` refuses only other sites' padded numbers.
Fix: compare `plainSpelling`s.

## What has been done

No fix has been tried yet. `check/bugs/Y15_drop_at_every_site_misses_another_spelling.py` still shows it with DuckDB 2.0.1, and is expected to fail.
