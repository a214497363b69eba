# M1150: A node erases the fields of a record that it does not know

Kind: broken promise
Status: fixed

## How it showed, and its cause

The review of 571efa79 decoded a head with one more field, and encoded it again. The field was gone, with no error. Any node may write back a head, a load or a job.

## The fix

Each write checks the records that it replaces, and is refused if one has an unknown field. See [the formats](../formats.md).

## The test

`TestATableWithAnUnknownFieldIsReadAndNotWrittenBack` and its neighbours in `internal/ledger/newer_test.go`.
