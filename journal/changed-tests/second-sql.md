# Tests that were changed with the fixes to SQL and dbt

- `internal/pgwire/testdata/definitions/dbt.txtar` expected a model whose post-hook had failed to be found as `changing__dbt_backup`, with the rejected rows under its own name. That was [M152](../bugs/M152.md).
  It now demands that the old model is back under its own name and that nothing is left over, for each change of kind, for none, and for a new model.
