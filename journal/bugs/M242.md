# M242: A job that goes on at an heir reads other values in a column that was dropped before a heal

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found in an attempt to break [M1](M1.md). A job had pinned a table. One of its text columns was then dropped, a split was lost and healed, and the site was drained and removed. The job started again on the healed rows, and gave `0.5` for the text `0.50`.
A heal gives each column the type that it first had ([L4](L4.md)), but left a dropped one's type to be inferred, since no job could read that from healed rows. Since M1, one with an older pin can.

## The fix

A heal gives dropped columns their first types too, so its splits have the very values of the lost ones (`ledger/heal.go`). The table does not regain those columns.

## What it cost

Nothing.

## The test

`TestAHealGivesADroppedColumnTheTypeThatItHad`, in `internal/ledger`, which was seen to fail without the fix.

## Attempts to break it

An independent reader dropped a text column from four real tables, of CSV and of Parquet, wiped their site and healed them. The column was loaded again with another type before the heal in two, and after it in one.
The healed rows had NULL there, and the fourth table did not regain the column, also after the site was drained to an heir and removed. The test failed with the fix undone.
