# M2640: The retry of a folder replaces a table that a later statement has made

Kind: lost data
Status: fixed

## How it showed, and its cause

The engineer who fixed [M2445](M2445.md) found it, by looking for the same mistake elsewhere.
A folder's `CREATE OR REPLACE TABLE t` fails. Someone then makes `t` with `braid sql`. The folder is repeated with `--retry`, and those rows are gone. A statement that had only waited for its turn did the same.

A retried statement of a folder is bound again, so it took the later table for the one that it had found. The check for later nights looked only at the same user's folders.

## The fix

`Job.obstacle` fails a `CREATE` if a later statement made the table, even if that is the table which it found. Later writes to the table were already protected.

## What it cost

If such a statement is still wanted, it must be run with `braid sql`.

## The test

`TestAFoldersStatementThatHasWaitedSparesALaterTable` in `internal/ledger`. The script of M2640 in `check/bugs`, which shows the bug without the fix.
