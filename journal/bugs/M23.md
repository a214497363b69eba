# M23: After a restore, `remove` drops rows without `--force`

Kind: lost data
Status: fixed

## How it showed, and its cause

Found while fixing [C4](C4.md). The nodes remembered the site as removed, so the command checked nothing, though the restored ledger had rows there.

## The fix

See [C4](C4.md).

## What it cost

Nothing.

## The test

`TestRowsAtASiteThatHasBeenRemovedAreGivenUpOnlyByForce`, in `internal/serve/membership`.

## Attempts to break it

An independent reader read the write that removes a site, `UpdateIfEmpty`, which takes the site's rows from the ledger itself and fails if any table cannot be read. No restore was played.
