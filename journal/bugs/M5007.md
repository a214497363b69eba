# M5007: A merge swaps loads that have two copies for a batch with one, so one lost disk loses confirmed rows.

Kind: lost data
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Lost data. Several faults: one node of a two-node site is down for a while, and the other then loses its disk. "Batches and folds change no row, whenever they are interrupted" (check/promises.md, 158). The manual loses input only "if all three copies" are lost, or here both (docs/reloading.md).

Site b has two nodes, and confirms 50 loads with a copy on each. Node b/1 is stopped. Node b/0 then merges 30 of those loads into a batch, with one copy, and publishes it in their place.
Now b/0 loses its disk, and b/1 starts again with its disk untouched. Jobs fail with "every copy of the list of the splits ... is gone", and 3,000 of the 5,000 rows are lost. A table whose loads were merged before b/1 stopped has all its rows after the same faults.
A lost batch can be healed only by one command that has all its members' files (N702). A fold does the same: in one run by hand, 128 loads that had been published before b/1 stopped were folded three minutes later, and their 12,800 rows were lost. By reading, a larger site goes from three copies to two.
It repeated 3 times in 3.

## The cause

`splice.deal` in internal/run/fold/splice.go, and the merged lists, use `deal.Split`, whose `enough` excuses a node that is down. That suits a new load, but a merge gives up copies that exist.

## The fix

Every file that takes the place of others is dealt by one rule, in internal/storage/deal/replace.go. It needs three copies, or one on each node of a smaller site, and a node that is down is not excused. Each holder then reads its copy back.
That covers the splits and both lists of a batch, of a fold and of the two loads that `drop --load` makes of a merged one. A move had that rule for its splits, and now has it for its lists too.

The cost: while fewer nodes are up than that, or can store a file, a site publishes its loads one by one, and folds them once the node is back or removed. A `drop --load` of a merged load is refused for as long. Sites of four or more nodes are not affected by one failure. Each new file is read once more on each holder.

## The test

`TestAFileReplacesOthersOnlyWithAllItsCopies` in storage/deal, `TestAListThatReplacesOthersExcusesNoNode` in storage/lists, `TestNothingIsMergedWhileItsSiteIsANodeShort` in run/fold, and
`check/bugs/M5007_merge_swaps_two_copies_for_one_and_one_lost_disk_loses_the_rows.py`.
