# M920: A wrong clock takes away the day of grace after a restore

Kind: lost data
Status: open

## How it showed, and its cause

The engineer who fixed [M675](M675.md) named it, and the tester of that fix read the rest in the code. `FateOfStock` in `ledger/fate.go` spares files while the clock of the node that asks is within a day of the restore's time, which is from the clock of the node that restored.
If those two differ by a day, nothing is spared, and a restore from too old a copy deletes what only the newer copy names, as in M675. The restore's time also orders restores, and so never goes back: after one under a clock that was far ahead, later ones get no such day though every clock is right.

## What was tried

Each node now also counts the day from when it learned of the restore, by its own clock: the time of its `ledger-era` file (`Restored` in `voter/era.go`). That mends both cases, of clocks that differ and of an earlier restore under a clock that was ahead.
`TestTheDayAfterARestoreIsCountedByEachNodesOwnClock` in `internal/ledger/voter` failed without it. Nobody has attacked it, and it was not played on whole nodes.

What stays is a node whose clock is set forward by a day after it has learned of the restore, if the restoring node's was as far behind: above all that node itself. Both its times then say that the day is over.
Left to try: count the day by the time that most sites have reached, as retention does.

## What it cost

A node that joins a cluster which was once restored, or was down at the restore, spares files for its own first day if it leads its site.

## The test

`TestBugM920` in `check/bugs/testdata/internal/ledger/voter` is expected to fail. It shows the ledger's answer that the files need not be kept; the deletion itself was not played on whole nodes.
