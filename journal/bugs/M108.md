# M108: At a site of two, the sound node stands aside for one that cannot even reach itself

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 9205 of the recorded check, `--with sick`. The follower at a site of two could send nothing to its own site, its own address included. It lost its lead and took the lead itself, with the newer claim.
The sound node learned of that through the other sites, and stood aside as the weaker of two leads ([B18](B18.md)). But a lead reaches its own services by its address, so this one ran nothing, and every job that needed the site waited until the fault ended.

## The fix

A lead that has neighbours connects to its own port every ten seconds. After three failures in a row it stands aside, until one succeeds (`checkOwnPort` in `mesh/selfcheck.go`). The other node then returns and leads.

## What it cost

One connection without a handshake every ten seconds, at each lead. The site waits for about 25 s first.

## The test

The follower's case of `TestOfTwoNodesTheOneThatCannotReachItselfStandsAside` fails without the fix. With real processes and the same routing rule, a query had not ended after 25 s before, and took 2 s now; it was sent 15 s after the fault began.
The seed has not been played again, and nobody else has yet tried to break the fix.
