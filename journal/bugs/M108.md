# M108: At a site of two, the sound node stands aside for one that cannot even reach itself

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 9205 of the recorded check, `--with sick`. The follower at a site of two could send nothing to its own site, its own address included. It lost its lead and took the lead itself, with the newer claim.
The sound node learned of that through the other sites, and stood aside as the weaker of two leads ([B18](B18.md)). But a lead reaches its own services by its address, so this one ran nothing, and every job that needed the site waited until the fault ended.

## The fix

A lead that has neighbours connects to its own port every ten seconds. If that fails it tries every node of its site as well ([M305](M305.md)). After three failures in a row it stands aside, until one succeeds (`checkOwnPort` in `mesh/selfcheck.go`). The other node then returns and leads.

## What it cost

One connection without a handshake every ten seconds, at each lead. The site waits for about 25 s first.

## The test

The follower's case of `TestOfTwoNodesTheOneThatCannotReachItselfStandsAside` fails without the fix. With real processes and the same routing rule, a query had not ended after 25 s before, and took 2 s now; it was sent 15 s after the fault began.
The seed has not been played again.

## Attempts to break it

An independent reader ran real nodes, each in a network namespace of its own. Where no node could connect to its own address, as behind some kinds of NAT, the first version of this fix darkened a site that had worked. That is [M305](M305.md).
The other runs had that mended. Three nodes shared one core with eight busy loops for over a minute, and were all paused for 4 s at a time. None stood aside, and every query succeeded.
The follower at a site of two then lost its routes to its own site. It took the lead and stood aside, and the sound node was back after 6 s. Every query succeeded, and both nodes were up once the routes were back.
