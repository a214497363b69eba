# Tests that changed with the fixes to files and tables

## `TestAFileIsHeldToTheBytesThatAnyNodeFirstRead` (internal/run/site)

Its last step demanded that other bytes are accepted under another version of the file. That was the bug [M6](../bugs/M6.md). The step now uses another size; the rest is as it was.

## `TestIcebergAndDeltaTables` (internal/run/attach)

"refusals" touched a file that a job had read, and demanded a failure until `braid attach` was repeated. Such a file is now read, since its bytes are known. The same steps, with the same
expected error, moved to "touched files", where no job has read the file yet. That case also demands that changed bytes fail after `braid attach`, which the old one did not.

## `TestAParquetColumnIsFoundHoweverItIsSpelled` (internal/run/load)

"both in a file" and "both, and another case" expected a file with `Ü` and `ü` to be converted. The test stops before the commit, which always refused those columns, so it guarded a table that cannot exist ([M9](../bugs/M9.md)).
Both now demand the refusal, with the file's name. No value can be misread.

## The helpers in internal/source/lake/damage_test.go

`list` calls the decoder directly, since `Reader.Open` now starts a child process, where no fuzzer would see it. No expectation changed.

## The verdict of an independent reader

All four entries match the changes to the tests, and no other test of these fixes changed what it expects. The witnesses' old last step demanded the bug. The steps that left "refusals" are in "touched files" with the same error.
A refusal by name is at least as strict as the conversion that no commit would take. The reader added cases, and gave two set-ups in `internal/run/site` the table's ID and schema that the code now reads.

## The verdict of a second reader, on that reader's changes

No expectation was changed or removed. witness_test.go only passes the file's name in a new type, and attached_test.go gives its file an empty schema. settle_test.go, which no entry above names, gained
versions for its files and five cases, and the old cases mean what they did. One of the new ones demanded a wrong answer, and has been replaced: see [second-files4.md](second-files4.md).
