# M305: A site goes dark if its nodes cannot connect to their own addresses

Kind: broken promise
Status: fixed

## How it showed, and its cause

It came with the fix of [M108](M108.md), and was found in the attempt to break that. Three real nodes could each connect to the others but not to their own address, as behind a NAT that turns no connection back.
Such a site works, since a node reaches itself through a neighbour. But the lead now stood aside, then the next lead, and then the last. Within 40 s the site was dark, and it stayed so.

## The fix

A lead that has failed at its own port tries every node of its site too, and one connection is enough (`checkOwnPort` in `mesh/selfcheck.go`). The node of M108 can connect to none, so it stands aside as soon as it did before.

## What it cost

A lead that cannot connect to itself opens one connection, without a handshake, to each node of its site every eleven seconds, and more often while none answers.

## The test

`TestALeadThatReachesItselfOnlyThroughANeighbourStays` fails without the fix. With real processes, sites of two and of three such nodes answered every query for 70 s, and no node stood aside. The case of M108 was run again with real processes too.

## Attempts to break it

An independent reader ran two cases on the tests' mesh, with three nodes that could not connect to their own addresses. When the lead was stopped, the other two formed the site, and neither stood aside after 40 s.
When every new connection was refused for 50 s, the site was whole again a second after the nodes could connect to each other. No real processes were used.
