# Y23: A site that stops padding splits its own months

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 59 ("`hour=05` after `hour=5`, at any site"). After `month=01/day=07`, a new exporter writes `month=1/day=8`. At another site that is refused; at the same site it loads.
The column is text, so `month = '01'` leaves out the new days, and `GROUP BY month` gives January twice.
Cause: `checkSpelling` in `internal/ledger/partition_names.go` fills `padded` from other sites alone, and compares the site's own only as whole names.
Fix: put the site's own terms there too. Better, make `month`, `day` and `hour` integers however they are padded; now the first load decides.

## What has been done

A new table now reads padded months as integers, and is safe. A table whose month is text, as 571efa79 made them, still has the bug, and no fix has been tried for that. `check/bugs/Y23_site_that_stops_padding_splits_its_months.py` still shows it with DuckDB 2.0.1, and is expected to fail.
