# M235: A site whose nodes have all lost routes, and different ones, cannot reach the other sites

Kind: crash or hang
Status: fixed

## How it showed, and its cause

An independent reader found it in an attack on [I1](I1.md), with real processes. At a site of four nodes, the lead lost its route to one site and the three others lost theirs to another. Queries that were sent to that site failed after a minute,
and so they did when the nodes lost one route or the other by turns. Queries that were sent to another site still read its rows, and all was well once the routes were back. No data is at risk.

A node turns private only if a neighbour has all of its routes and more, and here none has. All nodes then route by what their lead can reach, which for most of them is wrong. One node with all routes is enough to avoid it.

## The attempt that was undone

The sets of routes were put in a total order, so that only nodes with the same routes stay open. In a test of the mesh, that mended the calls out of the site where the lead stayed open, but not where it turned private.
By reading, its direct connection to the other site's lead lives on, so both sites take the link for sound. A private node would also have to break and refuse such connections, and other sites would lose ways in that serve them today. So that was undone.

## The fix

The check that makes a node private already learns which sites its neighbours reach. A node that stays open now keeps, for each site that it cannot reach, a neighbour that can, and puts that neighbour in front of every path there (`mesh/exits.go`).
That holds for its calls, for the links that it carries, for a lead's probes, and for tunnels that it relays for other sites or for private nodes. So a link counts as up if any node of the site has the route.
It asks other neighbours in each round, so a large site finds one too. A dial that hangs for 2.5 s starts the check, where before it had to fail first.

Calls into such a site had a like gap: a dial tried four gateways at most, though perhaps only the lead or a fifth gateway takes connections from the caller. Those that were missed last are now tried last (`relays` in `mesh/route.go`).

## What it cost

Nothing while all routes work. A node needs three rounds of the check to find its way, which is about 3 s if the route refuses and about 20 s if it drops packets. Until then its dials to that site fail and are repeated,
and a `braid doctor` that this node answers may call the site dark. Traffic that goes through a neighbour crosses the site's network once more.

## The test

`TestNodesThatHaveLostDifferentRoutesGoThroughEachOther`, which was the reproduction, and `TestASiteIsEnteredByWhicheverOfItsContactsCanBeReached`. Both failed without the fix.
Both of the first cases were played again on real processes, one with routes that refuse and one with `blackhole` routes. The first query at that site took 5 to 13 s, later ones took a second at most, and the doctor found all links up once the routes were back.
Without the fix, the first query of the first case took 46 s in one such run.

## Attempts to break it

An independent tester gave a real site of four nodes four patterns of lost routes to two other sites, refusing or dropping, with up to two nodes that had no route at all, and once killed a node as well.
All 24 counts, asked at each of the three sites, were right. The first after a change took 5 to 22 s, and the last of each round a second at most.
