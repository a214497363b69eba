# G12: A deeply nested Delta or Iceberg table is attached, and then no job on it can start

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/table-formats.md allows nested fields, and names no limit. With 14 levels of nesting, such as seven lists of structs, `braid attach` succeeds. But the list of splits holds the schema,
and cannot be decoded again: "exceeded max nested level 32". Every job on the table waits until its deadline, and `braid doctor` can no longer count any table's copies at that site.
Schemas made from JSON or protocol buffers can be so deep. The cause is `splitlist/encoding.go:165`, which keeps the library's default.
Raise `MaxNestedLevels` there and in `ledger/codec.go:41`, refuse a deeper schema at attachment, and fail a job on `ErrMalformed` rather than wait.
Reproduced 3 of 3 times with G12_deeply_nested_table_holds_jobs_for_ever.py.

## The fix

A list of splits may be nested 256 deep, as messages and the ledger's records may. A schema of more than 40 levels is refused by name, so every schema that is accepted can be read back.

Should a list still not decode, a job that needs it fails at once. A listing, a heal and the doctor take it for lost, so the next listing or a load of its files replaces it. Before, it held the jobs of an attached table, and stopped the doctor's count.

## What it cost

Nothing.

## The test

`TestTheDeepestSchemaFitsAListOfSplits` and `TestHostileLogsAreRefusedByName` in `lake`, which both failed without the fix, as did `TestAListThatCannotBeDecodedCountsAsLost` in `ledger`.

## Attempts to break it

On a real node, an independent reader attached Delta tables with structs 13, 19, 20 and 39 deep. A job read the innermost value of each, and the doctor counted the copies. One level more was refused by name.
A list that does not decode still stopped listings and the doctor, which is mended as above.
