# M230: While one of two sites is drained, a finished output is lost with the other

Kind: lost data
Status: fixed

## How it showed, and its cause

It is what the fix of [H8](H8.md) left. A draining site gave up all its members of the ledger, and nothing waited for it. Jobs still put their second copy there, and were reported as finished,
but only the other site had their records. A drain may last for days and be undone, so until `braid remove` the cluster has two sites.

## The fix

If just one site stays, a draining site keeps one learner, or is given one, until it is removed (`steward.withoutWitness`). Jobs and commands wait for it as for any second site.

## What it cost

During such a drain, jobs and changes take a round trip more, as they did before it. They are not confirmed while the draining site is dark, until it is back or removed.

## The test

`TestTheSecondOfTwoSitesKeepsTheRecordsWhileItIsDrained` in `internal/node`, seen to fail without the fix.
