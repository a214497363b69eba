# M470: Two neighbours that change their addresses one after the other never find each other

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the operator's tools saw it once: two nodes of a site were each killed and started at a new address, within about a second, and never met again.

A node saved what it knew of its peers up to a second after a change. If it was killed in that second and then moved, each knew only the other's old address. Both then led the site. They heard of each other through another site,
but took that for a broken route, so that the weaker one would stand aside for good.

## The fix

A neighbour's new address is saved at once. And a lead that reaches a rival only through another site takes up the address that the rival gives for itself, before it considers standing aside. So a site recovers even if all its nodes
move together, as long as another site is up. Without one, nodes must move one at a time, as the operator's guide says.

## What it cost

One more write of `peers.json` at each node of a site when one of them moves.

## The test

`TestANeighboursNewAddressIsSavedAtOnce` and `TestNeighboursThatHaveBothMovedFindEachOtherThroughAnotherSite` in `internal/mesh`, which both failed without the fix. On real processes, with both nodes of one of three sites moved at once, one node was still down after 40 s without the fix, and the doctor passed after 5 s with it.

## Attempts to break it

An independent tester moved two of a real site's three nodes at once, then all three, and then all three together with another site's only node. Each time a load there succeeded, the doctor passed within 5 s, and the table's sum was right.
