# Y34: `--seal-by` silences the warning of a skipped day

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 6 and 6d. A table has `year=/month=/day=`, and one day was neither loaded nor sealed anywhere. Undeclared, `WHERE make_date(year, month, day) = …` warns. Declared with `--seal-by`,
it gives 0 rows with no wait and no warning, and a range over that day is short. The warning that no site has yesterday goes too. L8 says that such filters name no seal, but not that the warnings are lost.
Cause: `askAboutDates` in `internal/driver/late.go` asks for `Doubts` only if `SealBy` is empty.
Fix: under seals, treat each skipped period of `Doubts` as named, and wait for its seals.

## What has been done

No fix has been tried yet. `check/bugs/Y34_seal_by_silences_the_warning_of_a_skipped_day.py` still shows it with DuckDB 2.0.1, and is expected to fail.
