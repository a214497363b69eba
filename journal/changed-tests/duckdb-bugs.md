# The tests that changed with the table of DuckDB's bugs

## `TestBugM2093`

**Old.** `check/bugs/testdata/internal/plan/bug_M2093_test.go` demanded that braid agree with DuckDB on a query that DuckDB answers wrongly. No fix could have passed it.

**New.** The same shape of query is the second case of `lambda-parameter-as-alias` in `TestKnownBugsOfDuckDB`, with its answer written out. It runs both split and unsplit,
and still fails if the planner falls back to one reducer.

## "another time zone" in `TestSlicesOutliveAChangeOnlyIfTheyAreStillRight`

**Old.** It grouped by `instant::DATE`, and demanded a wrong answer once the zone is left out of a slice's recipe. Since [M2610](../bugs/M2610.md) that cast has other SQL outside UTC,
so the recipes differed even without the zone, and the planted bug did no harm.

**New.** It groups by `day(instant)`, which has the same SQL in both zones. Its demands are the same.

## The check

A second reader, a model, read the old and the new. It ran neither. Both are as strict: a written answer demands more than agreement with DuckDB, and the planted bug must still give a wrong answer.
