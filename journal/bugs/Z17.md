# Z17: A private node with an expired certificate dials other sites

Kind: other promise
Status: open, a race

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; plain use, after a long outage. Promise 99.

It is revived, and on the way connects to a node of another site. With a valid certificate it does not. The script signs an expired certificate with the cluster's own key. Seen 3 of 3 times.

Cause: `askPeersToRevive` in membership/renew.go dials all of `Mesh.Peers()` with a transport of its own. Fix: a private node asks only its own site. By reading, it also prefers `Addr` to `WideAddr` for other sites' nodes.

## What has been done

No fix has been tried yet. `check/bugs/Z17_expired_private_node_dials_other_sites.py` still shows it with DuckDB 2.0.1, and is expected to fail.
