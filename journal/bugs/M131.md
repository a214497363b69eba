# M131: A `seal` or `forgo` whose command gave up takes effect after a later load

Kind: wrong answer
Status: fixed

## How it showed, and its cause

It is what the fix of [B5](B5.md) left. A request that was held up on its way could seal a day that the site had since gone on loading, or forgo a load that had failed since. Jobs then ran without
rows that nobody had given up. Only other such commands turned a late request back, and a load did not.

## The fix

Each try of a request says how much of the ledger its client had heard of. A seal is turned back if a load into its partition began or failed after that, and a `forgo` if the table's failures have changed
(`txn.checkSentAfter`). A client that is still there sends it again, and one that has gone does not. Loads of other partitions do not turn a seal back, so they cannot starve it.

## What it cost

One more exchange with the node for the first seal or `forgo` of a table at a site. Later ones had it already.

## The test

`TestASealOrAForgoThatWasSentBeforeALoadDoesNotApplyToIt` in `internal/ledger`, seen to fail without the fix.

## Attempts to break it

An independent reader tried to starve both commands on real processes, beside a loop of loads that succeeded and failed in turn. Each of five seals and four `forgo`s took under half a second.
A request that is held up on its way was not played. Its test failed with the fix undone.
