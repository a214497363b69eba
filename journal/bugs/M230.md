# M230: While one of two sites is drained, a finished output is lost with the other

Kind: lost data
Status: fixed

## How it showed, and its cause

It is what the fix of [H8](H8.md) left. A draining site gave up all its members of the ledger, and nothing waited for it. Jobs still put their second copy there, and were reported as finished,
but only the other site had their records. A drain may last for days and be undone, so until `braid remove` the cluster has two sites.

## The fix

If just one site stays, a draining site keeps one learner, or is given one, until it is removed (`voter/witness.go`). Jobs and commands wait for it as for any second site.

## What it cost

During such a drain, jobs and changes take a round trip more, as they did before it. They are not confirmed while the draining site is dark, until it is back or removed.

## The test

`TestTheSecondOfTwoSitesKeepsTheRecordsWhileItIsDrained` in `internal/node`, seen to fail without the fix.

## Attempts to break it

An independent reader broke it twice on real nodes, by wiping the site that stays while the other was between two copies of the ledger: see [M225](M225.md) and [M226](M226.md). It also misled `doctor` ([M228](M228.md)).
These held: a drain of the site with the votes, which was undone and begun again; two draining sites of three; the death of the learner's node at a site of three nodes; and the removal of a drained site that was down.
