# M253: Dropped or replaced rows hide from a repeat that a view was corrected

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Left over from [M150](M150.md). A repeated request looked at its views only if none of its rows had been dropped or replaced. So after both a `braid drop --partition` and a correction of the view, no refusal was recorded,
and a query on the name gave the old view's rows without a warning. After dropped rows alone, `braid get NAME` gave the output without a warning, though the repeat had failed.

## The fix

A repeat that fails for any change to its input also looks at its views (`service/outdated.go`). `braid get NAME` warns if rows that the job may have read have been dropped.

Dropped rows alone still leave the name its output, which is the right answer over the input that the job pinned. Otherwise a night that is run again after retention has dropped a date would lose its names. [M295](M295.md) has since changed that.

## What it cost

Fetching a name reads the records of its job's tables, and plans the query again if a partition has been dropped.

## The test

Two parts of `cmd/braid/testdata/repeats.txtar`. The one with the corrected view failed without the fix.

## Attempts to break it

An independent reader corrected a view after dropping a table or a macro that the job had also read ([M252](M252.md)), and each repeat was recorded. That dropped rows alone leave the name its output is a broken promise, and is [M295](M295.md).
