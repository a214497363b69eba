# H18: `get --unconfirmed` needs the majority after all, once the site's member has restarted

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

check/promises.md 14a: "`get --unconfirmed` needs no majority". With two of three sites down, it works at the third. After that site's node has restarted, it fails with "no member of the ledger is serving", though the output and a current ledger are on its disk.
So it fails in the case that it is for, a power cut from which one site returns. In a cluster of two sites that has lost the one with the majority, no output can then be fetched until `restore --own-copy`.
Cause: `tenure.check` (ledger/voter/tenure.go) starts no etcd until most voters have vouched for the disk, and `serveClients` (child.go) waits for a write.
Fix: while a member is `Checking`, serve unconfirmed reads from its database, opened read-only; or state the limit.
Evidence: reproduced 2 of 2 times with H18_unconfirmed_get_after_a_restart.py.

## The fix

A member that has waited 5 s for most voters to vouch for its disk runs etcd without any route to the others, and serves only reads that may be behind
(`voter/alone.go`). It cannot vote or commit. Nodes use it only if no member serves. When enough voters are back, it starts again as usual.

## What it cost

Such a member starts etcd twice, which delays its return by the time of one start.

## The test

`TestAMemberThatRestartsAloneServesOnlyLocalReads`, which failed without the fix.

## Attempts to break it

A lone member refuses every write and every read that goes by the leader, so it can neither confirm anything nor have anything changed. From an old disk it may show less than the node once knew, as `--unconfirmed` allows.

On a real cluster of three, an independent reader killed every node just after a job had finished, and started one alone three times, killing it once before and once just as its lone member began. It served that last output and an older one,
by name and by id, refused one that had been dropped, took no revocation, and rejoined when the others were back.
