# T1: An old disk of an earlier seat passes for current

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. A node came back with a copy of its data from when it was the only voter, and it had had a new seat since. It ran the old ledger alone, and confirmed a table that vanished when the others returned.
`ledger-mark` has only the node's last seat, and the check took a seat that the file lacked for one with mark 0.

## The fix

A member's folder is current only if it accounts for everything in `ledger-mark` and `ledger-era` (`voter/memo.go`). A new seat's folder records what those files said when the seat was taken.
Any other seat, or a higher era, came later and proves the folder old. [The decision](../old-disks.md) has the other options.

## What it cost

One small file, `ledger/earlier`. A member that an earlier release seated, and whose node could not write `ledger-mark` since, is taken for old once and replaced.

## The test

`TestADiskOfAnEarlierSeatIsOld` and `TestAFolderMustAccountForTheWholeMemo`. `TestAFolderThatAnEarlierReleaseRestoredIsCurrent` covers folders without the new file.
`check/bugs/T1_old_disk_of_an_earlier_seat_passes_for_current.py` plays it on real processes.
