# Z12: A dropped name gives its older output again

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use, but only with a `history` that is shorter than `replaced`. Promise 13.

`report` is run twice and dropped. Once the newer job has passed `history`, `get report` and `FROM report` give the older rows with exit code 0. Seen 3 of 3 times. A `retry` of an older, cancelled job took the name of a forgotten failure in the same way (seen once).

Cause and fix: those of T6. The drop frees the name, so `outdates` in keep/decide.go sees no holder.

## What has been done

No fix has been tried yet. `check/bugs/Z12_dropped_names_older_output_comes_back.py` still shows it with DuckDB 2.0.1, and is expected to fail.
