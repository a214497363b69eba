# Files that are in doubt, and files without rows

The first two tests are in `internal/run/load`.

- The case `spaces` of `TestEveryLineOfACSVFileIsARowOrTheFileIsRefused` wanted ` x` under the header `a, b` to load with its space. That is now refused by default.
  The case wants the same rows with `TrustRows`, and `TestALineThatLooksLikeNoRowIsRefusedUntilItIsTrusted` wants the refusal.
- The case `no-rows` of `TestAvroGivesTheValuesThatWereWrittenOrIsRefused` wanted `n BIGINT`. A file without rows now gives no types (Y28), so it wants `n "NULL"`.
- `LACKS_INPUT` in `check/bugs/plain.py` also knows the wait for one of two Iceberg metadata files to be removed. W9's script accepts a wait, but did not recognise this one.

## The check

A second reader, a model, read the old and the new. It ran none of them. The two cases are as strict, since each still compares all types and rows.
Only one message has the new words of `LACKS_INPUT`, and that wait does last until a user acts.
