# Tests changed with the fixes to SQL and names

- `TestEveryProcedureNeedsItsRole` lists the new call `TablesRead` among those that a reader may make, as `Explain` is. No other call's roles have changed.
- `TestSitesThatLoadAtOnceAgreeOnTypes` compares columns as Go prints them, and `piece.Column` has a new field. It expects the same names and types, and that field to be empty.

An independent reader compared both entries with the commits. Each changes one line, and is as strict as before. Those commits change or delete no other expectation.
