# GRANT is a statement

| Test | Change | Why | Its twin |
|---|---|---|---|
| `pgwire/testdata/psql.txtar` | `GRANT ALL` is refused for its privilege, and no longer as an unknown statement | `GRANT SELECT` works | `ddl.TestGrantsAreRead`, `service/rights/testdata/psql.txtar` |
| `TestEveryProcedureNeedsItsRole`, `TestEveryPageNeedsItsRole`, `TestWhatEachRoleIncludes` | They also try the role monitor and the procedure `Grants` | Those are new. No expectation was dropped | |
| `ddl.TestParse` | Each printed statement has one more `<nil>` | `Statement` has the field `Access` | |

## Review

An independent reader (a model) read the change. All are as strict. The tests of roles still try every procedure and page with every role, and `GRANT ALL` must still be refused with its remedy.
