# M920: A wrong clock takes away the day of grace after a restore

Kind: lost data
Status: fixed

## How it showed, and its cause

The engineer who fixed [M675](M675.md) named it, and the tester of that fix read the rest in the code. `FateOfStock` in `ledger/fate.go` spared files while the clock of the node that asks was within a day of the restore's time, which was from the clock of the node that restored.
If those two differed by a day, nothing was spared, and a restore from too old a copy deleted what only the newer copy names, as in M675. The restore's time also orders restores, and so never goes back: after one under a clock that was far ahead, later ones got no such day though every clock was right.

## What was tried

First, each node also counted the day from the modification time of its `ledger-era` file. That mended clocks that differ, and an earlier restore under a clock that was ahead.
It left the node whose clock is set forward by a day after the restore, since both its times then say that the day is over.
Counting by the time that most sites have reached was not built. It is still a wall clock, and a cluster of one node has no other.

## The fix

No wall clock has a part in it (`voter/grace.go`). Each node adds up its running time since it learned of the restore, by the monotonic clock, and spares files until the sum is 24 hours.
It saves the sum each minute in `ledger-grace`, with the era and the restoring node. A file that is absent, torn, of another version or of another restore counts as zero.

The design had the sum in `ledger-era`. It has its own file, so that the file which orders restores is not rewritten 1,440 times, and keeps its format. What 571efa79 wrote is read as before, and has no sum, which is the safe side.

## What it cost

A cluster that was ever restored spares files for one more day after the upgrade. A node that joins such a cluster spares them for its own first day if it leads its site, as before.
Time for which a node is down does not count, and a restart forgets up to a minute. A node whose folder of certificates is read-only counts anew at each start, and warns.

## The test

`TestAClockThatIsSetForwardAfterARestoreTakesNoneOfTheDay` in `internal/ledger/voter` gives a real member the disk that a restore under a slow clock leaves. It fails at 571efa79.
`TestTheDayAfterARestoreIsTheSumOfANodesRunningTimes` plays restarts and unfit files in virtual time. No machine's clock was stepped, and the deletion itself was not played on whole nodes.
The tests were run again once backups held files, and pass. [M2277](M2277.md) is about the day itself.
