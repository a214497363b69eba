# A test that expected `KG` to be loaded as `KG_1`

The case "made-up names" of `TestAParquetColumnIsFoundHoweverItIsSpelled` loaded a file with the columns `""`, `kg` and `KG`, and expected `C0`, `kg` and `KG_1`.

- **Why it was wrong.** docs/files.md says that a file with two names which differ only in case is refused. The renaming goes by their order, and so swaps values between files ([M658](../bugs/M658.md)).
- **Why the new cases are as strict.** The same bytes, now `testdata/namesakes.parquet`, must be refused by name, in a new table and in one that has `KG_1`. A file with only `""` and `kg` must still give `C0` its value.

## A later wire version that had become the present one

`TestUnknownVersionsAndServicesAreRefusedByName` called with version 9 as "a later version", and failed once braid spoke 9 itself. It now calls with ten times the present version, and demands the same refusal.

## Verdict of someone who changed none of it

Both are as strict. The old bytes must now be refused by name, the made-up name is still checked, and the later version can no longer become the present one.
