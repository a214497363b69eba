# M235: A site whose nodes have all lost routes, and different ones, cannot reach the other sites

Kind: crash or hang
Status: open

## How it showed, and its cause

An attack on [I1](I1.md), with real processes. At a site of four nodes, the lead lost its route to one site and the three others lost theirs to another. Queries that were sent to that site failed after a minute,
and so they did when the nodes lost one route or the other by turns. Queries that were sent to another site still read its rows, and all was well once the routes were back. No data is at risk.

A node turns private only if a neighbour has all of its routes and more, and here none has. All nodes then route by what their lead can reach, which for most of them is wrong. One node with all routes is enough to avoid it.

## What was tried

The sets of routes were put in a total order, so that only nodes with the same routes stay open. In a test of the mesh, that mended the calls out of the site where the lead stayed open, but not where it turned private.
By reading, its direct connection to the other site's lead lives on, so both sites take the link for sound. A private node would also have to break and refuse such connections, and other sites would lose ways in that serve them today. So that was undone.

## The test

`check/bugs/testdata/internal/mesh/bug_M235_test.go`, which is expected to fail.
