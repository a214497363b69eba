# M30: A made table's rows are deleted if its record cannot be decoded

Kind: lost data
Status: fixed

## How it showed, and its cause

Found by the [audit of deletions](deletions.md), in new code. Listings now leave out a record that cannot be decoded, and an output that no listed table points to was taken for that of a dropped table.

## The fix

No output of a `CREATE TABLE` is dropped while any definition cannot be decoded (`ledger/definition.go`).

## What it cost

The old versions of made tables keep their space meanwhile.

## The test

`TestATableWhoseRecordCannotBeReadKeepsItsRows`, in `internal/ledger`. It was seen to fail without the fix.

## Attempts to break it

An independent reader read the change, and ran nothing. The count of unread records is taken in the same reading as the list of tables, and only outputs of a `CREATE TABLE` are held by it.

A second reader followed the new way to drop such a definition (`ledger/undecodable.go`), by reading. It ends the hold only by taking the record away on an administrator's word.
