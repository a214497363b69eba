# Values in errors

`TestAFailedCastNamesTheUsersColumn` quoted the value `'code_3'`, to show that a value which looks like a numbered column is not renamed. Errors now [keep three characters](../values-that-leave.md) of a value.
The test quotes `'c_3'` instead, which looks as much like one, and still compares the whole text.

In `internal/run/attach/ordinary_test.go`, a job at another site must now fail with `"bet..." in column "build"`, where it had `"beta"`.

Three tests of the ledger give their columns the type `BLOB` where they had `VARCHAR`, so that their records stay byte for byte as large and as revealing as they were: `loadPeople` in residency_test.go,
`TestOneWriteReplacesRevertsOrDropsAnyNumberOfLoads` and `TestATableOfManyLoadsCanBeDropped`. Their assertions are unchanged.

The control of `TestNoCommandShowsAMarkedValueOutside`, which ends the rule and demands a mark in an outside node's log, now causes that with `error(email)`, since a failed cast no longer leaks it.

A second reader, a model, read the changes. The cast's test, the two tests of drops and the control are as strict. The attached file's error is matched on three letters of the value where it had four, as the new rule requires.
`loadPeople` was **looser**: its tests no longer had a restricted column of text, which now has code of its own, so they would miss its first three letters in the ledger. The reader added `TestNotEvenTheStartOfARestrictedTextIsInTheLedger`, which passes.
