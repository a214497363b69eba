# M180: A node that can open no connection stays, and its sound neighbour stands aside

Kind: crash or hang
Status: fixed

## How it showed, and its cause

By reading the fix of [I3](I3.md), and then in the test below. A node judges its port by whether a neighbour can connect to it. At a site of two, if that neighbour can connect to nothing, the sound node
stands aside and leaves the site to one that reaches no other. At a larger site such a node, if it led, stayed for good, and could fetch no file.

## The fix

A node that a neighbour failed to reach tells that neighbour so, if it has a sign of its own health: a third node has reached it, or it reaches another site. The neighbour then tries its own way out, and
stands aside while it can connect to none of its neighbours, nor, where that was the sign, to another site (`checkDialling` in `mesh/selfcheck.go`). It also returns if no neighbour has called it for a while.
Where two nodes each reach the other sites, nothing tells whose fault it is, and either can serve alone.

## What it cost

A field in the question of health, in wire version 7.

## The test

`TestALeadThatCanOpenNoConnectionStandsAsideAndNotItsNeighbours` fails without the fix, in both its cases.

## Attempts to break it

An independent reader made every new connection of a real lead fail, at a site of three under loads and queries. Only that node stood aside, nothing failed or took over 20 s, and it returned when the fault ended.
At a site of two where neither node could connect to the other, neither stood aside, as for any fault that all share. Jobs that needed the site waited for the 45 s that it lasted, and then gave the right rows.
With the fix undone, its test failed.
