# M462: `braid drain` reports success for a site that was removed by force

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who ran [C7](C7.md) at full size saw it once. A waiting `braid drain` printed "is drained" and exited 0 when someone else removed the site with `--force`, although its rows had not been moved.
Any removed name counted as drained, so that `braid drain X && braid remove X` can be repeated.

## The fix

The record of a removal says whether it was forced. A drain of such a node or site, or of a node of such a site, is refused, and says that what had not been moved is lost. It looks again after it has found no obstacle, since a forced removal also clears those.

## What it cost

The record has a new field, and a removal by an earlier release counts as not forced. A drain of a name that has been removed now needs the ledger.

## The test

`TestASiteThatIsRemovedByForceDoesNotPassForDrained` in `internal/serve/membership`, which was seen to fail without the fix.

## Attempts to break it

An independent tester removed a dead site by force under a waiting drain on a real cluster of six sites. That drain, and later ones of the site and of its node, exited 3; with only the node removed by force, the site's drain went on waiting for its rows. A sound drain and removal could be repeated, also after a needless `--force`.
