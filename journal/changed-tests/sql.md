# Tests changed with the fixes to SQL and names

- `TestEveryProcedureNeedsItsRole` lists the new call `TablesRead` among those that a reader may make, as `Explain` is. No other call's roles have changed.
