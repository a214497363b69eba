# M6201: If a site's two nodes cannot reach each other, the one with the log stands aside, and the site stops.

Kind: other promise
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

Other promise. One ordinary fault: a route or a firewall parts the two nodes of a site, and each still reaches the other sites.
docs/ledger.md says that "a site of two nodes goes on without either, if the ledger is in reach". docs/maintenance.md says that a node which cannot reach its neighbours takes itself out of service. Promises 31, 96 and 102.

About 3 s after the cut, the other node takes the lead too. A second or two later the old lead "goes on alone" with the site's log, and within another second it stands aside for the new lead.
The new lead learns that its seat in the log has been removed. So the site's one working node has no log, and the log's only voter counts as down. The doctor says "the log of site b has no quorum, so it cannot load, and jobs wait for it".
Jobs on the site's tables wait until the route is mended, though the working node has every split. They should finish, as they do if either node is dead.
With 150 ms between sites it happened in 7 of 8 cuts. On loopback, where the old lead stands aside sooner, it happened in 1 of 22. The script showed it 2 times in 2. It is new: c29452b6 passes.

## The cause

Two choices are made apart. `succeed` in internal/ledger/voter/succession.go gives the log to whichever node first writes to the ledger. `checkRival` in internal/mesh/selfcheck.go keeps the lead with the higher term, which is the newer one.

## The fix

Each lead's claim now says which node is the log's only voter, as far as it has heard. Of two leads that cannot reach each other and have no followers, that one stays, and comes back if it has stood aside.

It costs a field in the claim.

## The test

`TestOfTwoLeadsThatAreApartTheKeeperOfTheLogStays` in internal/mesh, and `check/bugs/M6201_node_with_the_only_log_stands_aside_for_one_without.py`.
