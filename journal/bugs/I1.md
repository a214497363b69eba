# I1: A lead that loses its route to the other sites keeps its site's jobs for ever

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 21: "A lost lead or a cut link stops no job." When only the lead's machine loses its way out of the site, its neighbours go on following it, and the other sites go on hearing it through the gateways.
So nobody replaces it or claims its jobs. Every job that is submitted at that site waits with "site b has been dark", while the doctor at b says "all up: 9 nodes at 3 sites, and 6 links".
One wrong route or firewall rule on one machine does it. It is the mirror of B18.
Cause: a lead that has a wide address dials only directly (`paths`, internal/mesh/route.go; `probe`, internal/mesh/link.go:100). `hasHeir` (internal/mesh/reign.go:177) ends a reign only for a drain, and `isHeir` (internal/run/driver/claim.go:92) goes only by silence.
Fix: when direct dials fail, also try through the site's own gateways, as a private node does; or give up the lead if a follower reaches sites that the lead cannot.
Evidence: reproduced 2 of 2 times with I1_lead_without_a_route_keeps_its_jobs.py.

## The fix

A node whose dial to another site fails compares the sites that it can reach with those that its neighbours can. While one of them reaches all of those and more, it acts as a private node: it is no gateway, and its calls pass one (`mesh/exits.go`). It keeps its files and its tasks, so a site where most nodes lack a route loses none of them.

## What it cost

While a site is dark, each other site's lead and three of its neighbours knock at the other sites every few seconds. A follower may now send its lead a changed entry.

## The test

`TestALeadOrAGatewayThatLosesItsRouteGoesThroughItsNeighbours` fails without the check. The reproduction printed BUG before, and is right now.

## Attempts to break it

An independent reader took routes away in a real site of four nodes. With one gateway or only the lead left with a way out, and with all four cut off from one site, queries took at most 9 s, and all nodes were open again afterwards.
When every node had lost a route, and not all the same, queries at that site failed. That is [M235](M235.md), now fixed. With the fix undone, its test failed.
