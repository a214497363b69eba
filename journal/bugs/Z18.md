# Z18: After a restore, a plain `remove` leaves an output at one site

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester who followed up the other testers' leads found it, at 571efa79. The backup showed b as draining, which was undone afterwards. After the restore, `drain c` and `remove c` succeeded while an output at a and c had no copy at b. It was lost with a.

The cause is that of [X9](X9.md). `siteObstacles` went by the ledger's old status change, found one site that stays, and so asked for one copy.

## The fix

That of [X9](X9.md). A drain or removal does not rely on a lead having merged already.

## What it cost

See [X9](X9.md).

## The test

`TestASiteWhoseDrainWasUndoneAfterTheBackupCountsAsStaying` in `internal/serve/membership`, and `check/bugs/Z18_*.py`.
