# M3020: A cluster whose certificates have lapsed cannot be brought back if its signer has no seat in the ledger

Kind: crash or hang
Status: fixed

## Who found it

The tester of the fixes to the ledger and certificates. It is a regression from the fix of [M2367](M2367.md).

## How it showed

Three sites had two nodes each. The signer was down for some seconds, so another node took its seat. The whole cluster was then switched off, and started 400 days later.
The signer renewed its own certificate, and every other node logged that it needs a join token. But `braid invite` at the signer failed with "no member of the ledger is serving", and so did `braid doctor`.
No node can come back without the token, and no token can be made until a node is back.

It showed in every run. With a signer that still has its seat, `braid invite` works. Under release a81cffc7 the same nodes are renewed unaided.
A large cluster has one seat at each site, which moves when its node is silent for five seconds, so there a signer seldom keeps one. By reading, the same happens to a running cluster whose only signer has been down for eight months.

## The promise

docs/maintenance.md: "To bring back such a node, or a whole cluster that has been off for eight months or more: ... Run `braid invite > join-token`. At a signer that needs no quorum."

## The cause

`Gate.Check` (serve/auth/auth.go) knows no user, not even the founder, until some member of the ledger has answered. The signer can reach only its own member, since the mesh refuses all other nodes. The test of M2367 has three nodes, which all have seats.

## The fix

`braid invite --config FILE` makes the token from a signer's folder, with no running node and no ledger. Whoever can read `authority.key` has that power already. The refusal that the nodes log names this command.
Accepting the founder's token without the ledger was not built, since that token may have been revoked.

## What it cost

A flag. A token that is made so is in no node's audit log, though each use of it is.

## The test

`check/bugs/M3020_cluster_whose_signer_has_no_seat_never_comes_back.py`. The tester's asked for a plain `braid invite`, which still needs the ledger.
This one runs the command that the log names, and demands that all six nodes return, and that a query is answered.
