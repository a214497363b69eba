# The tests that changed with the table of DuckDB's bugs

## `TestBugM2093`

**Old.** `check/bugs/testdata/internal/plan/bug_M2093_test.go` demanded that braid agree with DuckDB on a query that DuckDB answers wrongly. No fix could have passed it.

**New.** The same shape of query is the second case of `lambda-parameter-as-alias` in `TestKnownBugsOfDuckDB`, with its answer written out. It runs both split and unsplit,
and still fails if the planner falls back to one reducer.

Not yet checked.
