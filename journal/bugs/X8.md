# X8: The doctor's remedy for a lost split drops the load's sound partitions

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester of the operator's tools found it at 571efa79. One day of a load of three was lost, and its files were gone. The doctor advised `braid drop --table T --load LOAD`, which took all three days.
Each message spelled its own command, and some left out the partition.

## The fix

The doctor names the partition, and `braid loads --lost` prints the exact command for each lost one. `ledger.DropCommand` spells them. The messages that advise deleting loaded rows were then read for the same mistake:

| Advice | What else it took | Now |
|---|---|---|
| Some of a lost load's files are gone: `--replace --drop-unmatched` | The partition's sound loads | Given only if there is no other load. Otherwise it drops the lost one |
| A folder to attach was loaded: drop all of the site's rows | Rows from other folders | Given only if the folder has a path for each of the site's files |
| A file to attach is a copy of a loaded one: drop that load | The load's other partitions | Names the partition |
| An empty replacement of files without a partition: drop the site's rows | The site's partitions | Names the load, if the table has partitions |
| Any command with `dept=R&D` | In a shell, `dept=R` instead | Quoted |

Dropping a load whose list of files is lost, or a column to change its type, can be no narrower, and says that the files must be loaded again. Advice to remove a node or empty its folder was not run.

One partition of one load is still the least that can be dropped, so its sound splits go with the lost one. `loads --lost` counts all those rows. If one load has rows both in a partition and below it, no command names the upper one alone.

## What it cost

Giving up many partitions takes a command for each.

## The test

`TestAdviceForLostRowsDeletesNoOthers` and `TestAdviceForARefusedFileSparesOtherPartitions` in `cmd/braid` give the printed commands to a shell. Their five cases failed without the fix. `check/bugs` has the tester's script.
