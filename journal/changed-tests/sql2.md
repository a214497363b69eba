# Tests changed with the second fixes to SQL

- `earnsRefusal` in `internal/plan/mutated_test.go` also accepts "an output cannot hold ...", but only if plain DuckDB cannot write that query to Parquet either. Such a query used to fail when it ran, and
  `failsAlike` accepted that on the same condition.
- The oracle's `columns` also expects `Declared` for a column of bare NULLs, which every output now has and not only a created table. Names and types are compared as before.
- `TestWordsAreColumnsWhereDuckDBTakesThemSo` puts brackets round the values that stand for the clock and the user, so that a method can be called on them. The values are the same.
- The mutator no longer panics on a seed query whose printed text does not parse, which `syntax.Print` now refuses. That text was only compared with the changed ones, and those must parse. The same queries are drawn.

An independent reader compared these with the commits. Each is true, and as strict as before. The first accepts a refusal on just the condition on which `failsAlike` accepted a failure.
The tests of `internal/decide/job/rules` also share their set-up with a new one, and expect what they did.
