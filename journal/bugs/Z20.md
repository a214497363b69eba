# Z20: A failed read of `ledger-era` makes the last restore lose

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. A restore ran while `ledger-era` gave `EIO`, took a lower era than an earlier restore had, and gave way to that one. `readEra` gave 0 after any error.

## The fix

A restore is refused, and changes nothing, unless `ledger-era`, `ledger-mark` and `seat.json` can be read or are absent. A running node never writes over a `ledger-era` that it could not read. [The list of failed reads](failed-reads.md) has the other places.

## What it cost

The operator repeats the command, or deletes a file that is lost for good, as the error says.

## The test

`TestARestoreIsRefusedWhileAFileThatItNeedsCannotBeRead`.
`check/bugs/Z20_failed_read_of_the_era_makes_the_last_restore_lose.py` plays it on real processes.
