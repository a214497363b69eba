# E12: An overtaken CREATE OR REPLACE TABLE brings back a table that was dropped or renamed

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: it "fails, and changes nothing, if a later statement has replaced, renamed or dropped the table meanwhile". That holds only if the table existed when the statement was submitted. If it did not, and later statements create it and then drop or rename it, the first statement
still publishes, and the table is back with the overtaken rows. A first run that waits for a late site, and is run again by hand, meets this. So does dbt's temporary table, which never exists beforehand. This is the same fault as C2.

Cause: internal/ledger/definition.go:246 compares revisions, and an absent table has revision 0 both before and after. Fix: leave a tombstone with the statement's sequence number on DROP and RENAME, for as long as any older job is open.

Evidence: reproduced 3 of 3 times with E12_dropped_table_comes_back.py.

## The fix

See [C2](C2.md).

## What it cost

See C2.

## The test

See C2.

## Attempts to break it

See [C2](C2.md).
