# M920: A wrong clock takes away the day of grace after a restore

Kind: lost data
Status: open

## How it showed, and its cause

The engineer who fixed [M675](M675.md) named it, and the tester of that fix read the rest in the code. `FateOfStock` in `ledger/fate.go` spares files while the clock of the node that asks is within a day of the restore's time, which is from the clock of the node that restored.
If those two differ by a day, nothing is spared, and a restore from too old a copy deletes what only the newer copy names, as in M675. The restore's time also orders restores, and so never goes back: after one under a clock that was far ahead, later ones get no such day though every clock is right.

## What was tried

M675's fix covers right clocks. For wrong ones no fix was tried, since this was reproduced only after the round's last fixes. The day should be counted from when the restored ledger first serves, by the time that most sites have reached, as retention is.

## The test

`TestBugM920` in `check/bugs/testdata/internal/ledger/voter` is expected to fail. It shows both cases in the ledger's answer that the files need not be kept; the deletion itself was not played on whole nodes.
