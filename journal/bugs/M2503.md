# M2503: After the revert of a replacement that had mended a failed load, jobs finish without that load's file, and have no warning

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core found it by reading the code, and then played it on real nodes.

## How it showed

It takes one bad file and a revert, and showed in both of two runs. A day has `morning.csv`. The load of `evening.csv` fails, so jobs wait. The operator mends it and loads the folder with `--replace`, then finds the correction wrong and reverts it.
The table again lacks `evening.csv`, which nobody has forgone. But a query gives 1 row for 3, with no warning, and `braid seal` passes without `--despite-failure`. A seal that was made between the replacement and the revert stays, too.

## The promise

Promises 38b, 18a and 6d. docs/waiting.md promises at least a warning where a revert has taken a site's rows. docs/reloading.md says that a revert removes every seal that covered the removed rows.

## The cause

The replacement's commit pays the debt (`payByCommit`), and `txn.revert` (internal/ledger/replace.go) does not bring it back. `history.addedBy` counts as lost only whole partitions to which no rows return, so a file that the replacement added to an old partition leaves no sign.

## The fix

A replacement records whether files were owed to each partition that it replaces (`Replacement.Owed`). If so, and its revert brings back fewer files than it takes, `addedBy` counts the partition as lost.
Its seals go, and jobs are warned, as after any revert that takes rows.

Neither sign would do alone. A changed file that is refused leaves a debt, so most ordinary replacements pay one. And an export may cut the same rows into more files.

The failed load itself is not brought back, since its debt has been deleted. So jobs warn and do not wait, and a new seal needs no `--despite-failure`.
By reading, there is still no warning if the replacement also took out as many files as it added, or was made before this fix.

## What it cost

One new stored field.

## The test

`TestARevertLeavesASignOfAnOwedFileThatItTakesAway` in `internal/ledger`, and the tester's script in `check/bugs`.
