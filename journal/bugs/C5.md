# C5: A node that is down is "drained" and removed without `--force`, though it has the last copy

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

`drain --help`: it "waits until it could be removed without losing a copy"; promise 31. A site of two nodes confirms a load on one while the other is down. They then swap states. `drain` of the node that is down says "is drained", `remove` succeeds, and the rows are gone, though that node's disk is whole and its name can never return. By reading, the same holds at any site once the other holders have been wiped or removed, and at a site of one node that is stopped before its successor has copied its files.

Cause: membership/obstacles.go:81 assumes "no file was on it alone". A file with no live copy is in no listing, so it never counts as short. Fix: before a node that is down may go, hold the site's stock against the ledger, as `loads --lost` and `keep.Missing` do, and refuse while anything lacks a live copy.

Evidence: reproduced 2 of 2 times with C5_node_with_the_last_copy_is_removed.py. H7 is the same bug.

## The fix

What a node that is down holds is unknown, so every file that the ledger names at its site must be read back from nodes that stay, as in [B1](B1.md). The obstacle names the tables
and jobs, and says what to do. Outputs that only a draining node which is down had are copied from their other site at once, and not after the `absent-node` time.

## What it cost

Removing a node that is down without `--force` reads all of its site's files, which at a large site takes hours. It is refused while the site has any lost load or output.

## The test

`TestANodeThatIsDownWithTheLastCopyIsNotRemoved`, in `internal/serve/membership`, which was seen to fail without the fix.

## Attempts to break it

An independent reader drained and removed a live node and then a dead one, at a site with dropped and replaced rows and a made table, while loads and queries ran there. Then two sites were removed at once,
of which one had been the other's heir. Nothing was refused or lost. The refusal while a site has lost rows stays, since the dead node may have them.
