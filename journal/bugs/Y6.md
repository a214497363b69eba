# Y6: A log that grew and was then rotated counts twice

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 17a. A live log always gains some lines between its load and its rotation, and its script must give `--append`. All its loaded rows then come again: 2,520 for 1,520.
Growth alone is refused even with `--append`, and rotation alone is passed over. The notice is the one that such a script prints every night.
Cause: `shorterVersion` in `internal/ledger/offer.go` demands `sharesPath`.
Fix: also accept a loaded file whose path is offered with other bytes, as `matchMoved` does. Better, keep each file's length, and load only what follows an unchanged prefix.

## What has been done

No fix has been tried yet. `check/bugs/Y6_log_that_grew_and_was_rotated_counts_twice.py` still shows it with DuckDB 2.0.1, and is expected to fail.
