# I3: One node whose port its neighbours cannot reach hangs jobs for ever

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 20, and the brief's "Churn". A node that can dial its lead but cannot be dialled, as after a firewall is switched on at one machine, is still given maps. No other node can fetch their files.
The tasks that need them fail as `Lost` and are tried again without end: 301 failed fetches in 75 s, and no group done. The maps are never run elsewhere, although every split has two other copies.
The doctor calls the node down, but its lead goes on using it. Among 1,000 machines this will happen, and any large job at that site then meets it.
Cause: `need.failed` (internal/decide/lead/work.go:111) and `judge` (internal/decide/lead/schedule/dispatch.go) blame the node that fetched, never the one that would not give.
Fix: have an `Outcome` name the holders that failed, and after a few such failures from different nodes treat that holder as having left, for a while.
Evidence: reproduced 2 of 2 times with I3_node_that_cannot_be_dialled_hangs_jobs.py.

## The fix

Every ten seconds a node has a neighbour connect to its port. If three checks in a row fail at every neighbour that answers, it stands aside ([H12](H12.md)) until one succeeds (`mesh/selfcheck.go`).

## What it cost

One TLS handshake inside the site every ten seconds, for each node.

## The test

`TestANodeThatItsNeighboursCannotDialStandsAside` fails without the check. The reproduction printed BUG before, and is right now.

## Attempts to break it

An independent reader turned the fault round, so that one node can be dialled but cannot dial its neighbours. That showed [M71](M71.md) and [M180](M180.md), which are fixed.
