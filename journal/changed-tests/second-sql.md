# Tests that were changed with the fixes to SQL and dbt

- `internal/serve/pgwire/testdata/definitions/dbt.txtar` expected a model whose post-hook had failed to be found as `changing__dbt_backup`, with the rejected rows under its own name. That was [M152](../bugs/M152.md).
  It now demands that the old model is back under its own name and that nothing is left over, for each change of kind, for none, and for a new model.
- `compare` in `internal/plan/mutated_test.go` leaves a column's `Collation` out when it compares the columns with DuckDB's. Since [M251](../bugs/M251.md) every job notes it, and the oracle's DESCRIBE shows none.

## The verdict of an independent reader

The change to `dbt.txtar` is right: the old step demanded the bug, and the new ones are stricter about a failure. One check had been lost, that a view which becomes a table leaves no backup. The reader put it back, as `becomes_table`.

The change to `mutated_test.go` does not weaken it. The fuzzer's queries have no name, so that field was always empty on both sides before; names, types and every other field are still compared.
`cmd/braid/testdata/define.txtar` checks the collations. The reader made neither change.
