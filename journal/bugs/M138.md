# M138: Failed first loads keep their names for ever, and go on filling a full ledger

Kind: broken promise
Status: fixed

## How it showed, and its cause

A load's announcement reserves its table's name from users' jobs and statements, so a mistyped name stayed taken until an administrator gave it to someone. Announcements also pass the ledger's quota ([A1](A1.md)),
so a script that tried a new table every time made a full ledger grow without end.

## The fix

`braid forgo` gives the name back if the table has never had rows and is owed none. While the ledger is full, the notice of a table's first load stays on its site's disks, which keep 5,000, and is written once there is room.
The notices of tables that exist still pass, since jobs must hear of them. Their failures are bounded, and each command leaves about 100 bytes, as a seal does.

## What it cost

One more read of the ledger for each `forgo`. A first load that a full ledger refused can be forgone only once there is room.

## The test

`TestForgoingAFailedFirstLoadGivesItsNameBack` in `internal/serve/service`, and new lines of `TestAFullLedgerRefusesOnlyNewWorkAndRecovers` in `internal/node`. Both were seen to fail without the fix.

## Attempts to break it

On real processes, a first load failed at two sites, one of them ran `forgo`, and a third loaded the table. Jobs still waited for the other site's files until it had run `forgo` too. The full ledger was only read.
