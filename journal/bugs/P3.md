# P3: A slow `--replace` wipes a load that was confirmed while it ran

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester who checked a record of clients' requests found it at 571efa79. A load was confirmed while a replacement of its partition was converting, and the replacement then took its rows out.
A commit looked only for rows that had come since its own `BeginLoad`. But a command begins again by itself, for a wider type or after a rival replacement, and it searches and reads before it first begins.

## The fix

`refuseNewerRows` in `ledger/replace.go` has every `BeginLoad` look back to the command's announcement. A rival passes only if the replacement has its very files.
It goes by the revision at which the announcement was written. The version in its id would do only as a fallback: that is read without the leader, so it could make a load that ended just before the command look like a rival.

Two like gaps were found by reading. Rows that a revert brings back during a replacement are now matched before they go. And a command's second run, which makes good another's failure, may replace nothing.

A site that is cut off writes an announcement only once it is back. For a load that is committed there between the link's return and that write, see [M2268](M2268.md).

## What it cost

The older of two racing replacements now fails, where it used to win.

## The test

`TestAReplacementSparesRowsThatCameAfterItsCommandBegan` and `TestAReplacementIsMatchedAgainAfterARevert` in `internal/ledger`, and `TestASecondRunReplacesNothing` in `internal/run/load`, which failed without the fix. `check/bugs` has the tester's script.
