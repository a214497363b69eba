# Deletion vectors

| Test | What changed | Why it is as strict |
|---|---|---|
| `dml`: `TestOnlyTouchedPartitionsAreWritten`, now `TestOnlyChangedRowsAreWritten` | It wants one row for each changed row, with the dead row's partition, where it wanted markers of whole partitions | It has the same six statements and two more, and allows fewer rows |
| `dml`: the model in `world_test.go` | It supplies row numbers from DuckDB's `rowid`, and deletes the rows that the output names. It drops `main.` from a column's name, as the planner does | The oracle and the statements are the same. It now also checks that no row is named twice, or in the wrong partition. `TestOnACluster -seeds` plays the `main.` case unchanged |
| `dml`: `TestRandomStatementsFindPlantedBugs` | Three planted bugs edited SQL that is gone. Six new ones take their place, two of them about NULLs again, and the one about duplicates also edits the new window | The seeds must still find every one |
| `plan`: `TestAnUpsertKeepsEachColumnsLineage` | The columns come from `o.braid_row` in place of their own old values, which are no longer read. The clause has gained a condition | Neither column may have the other's source, and now not the condition's either |
| `ledger`: the fixture of `segment_standing_test.go` | A rewrite's two further columns have their real names | No expectation changed |
| `compact`: `choose_test.go` | `choose` takes the partition columns, and returns the order too | No expectation changed |
| `compact`: `grow` in `cluster_test.go` | The table also has vectors that are too large for the ledger | Drains, restores and lost sites now cover those too |

Checked by a second reader, who added `TestAColumnThatAnUpdateDoesNotSetKeepsItsOwnLineage` for what the upsert's test no longer covered, and asked for the two planted bugs about NULLs.
