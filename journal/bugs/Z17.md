# Z17: A private node with an expired certificate dials other sites

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; plain use, after a long outage. Promise 99.

It is revived, and on the way connects to a node of another site. With a valid certificate it does not. The script signs an expired certificate with the cluster's own key. Seen 3 of 3 times.

Cause: `askPeersToRevive` in membership/renew.go dials all of `Mesh.Peers()` with a transport of its own. Fix: a private node asks only its own site. By reading, it also prefers `Addr` to `WideAddr` for other sites' nodes.

## The fix

A private node asks only the nodes of its own site (`dialablePeers` in membership/renew.go). No other code of a running node dials a node outside the mesh.
The suspicion about `Addr` was unfounded: `Mesh.Peers` gives other sites' nodes only with their wide addresses.

## What it cost

A private node comes back only after a gateway of its site, without which it could do nothing anyway.

## The test

`check/bugs/Z17_expired_private_node_dials_other_sites.py`, which traces the node's calls of `connect`.
