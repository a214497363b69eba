# M2556: After a restore, `braid get --replace` says that a SQL table was already written to Iceberg, and leaves other rows there

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

After a backup, a SQL table with the row 1 gained the row 10, and was written to Iceberg with `--replace`. The backup was restored, and the table gained the row 500.
The same command then exited with 0, and said "was already written ...; nothing has changed". Pyiceberg read 1 and 10, while the SQL table had 1 and 500.

A second table had two forgotten statements. Its write was refused with "it already has a later version of this SQL table; run `braid get` with the SQL table's name to write its present rows", which was the very command.
So after the restore of a backup that is three nights old, two nights are refused and the third is skipped with exit code 0, unless the forgotten statements are redone one for one.

It showed in every run. The control was last written as the backup has it, and was replaced.

## The promise

docs/table-formats.md: "Once a statement has changed it, `--replace` writes it again". The remedy of a refusal must work, too.

## The cause

The Iceberg table's property knows a write by the table's job and by `TableSnapshot.LastWrite`, which is a counter. A restore takes the counter back, so it names other rows.
`Write.recorded` (source/lake/write_commit.go) compares only those numbers.

## The proposed fix

Use the ledger's revision of the last statement, which a restore raises, and record that statement's attempt too, since two restores of one backup use the same revisions. Take a write for done only if the attempt is the same.

## The fix

The version that a SQL table shows to the outside has the ledger's era above its count of writes, so every version after a restore is later than all before it.
A table that is back at its first rows has no count. Writing it over a later version is refused, as it was.

## What it cost

The first write of a changed table after a restore replaces the Iceberg table, even if the rows are the same.

## The test

`check/bugs/M2556_iceberg_write_after_a_restore_is_taken_for_done.py`, which shows the bug without the fix.
