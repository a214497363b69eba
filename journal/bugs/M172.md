# M172: A member whose log has lost its end votes, and one whose database differs from the others serves

Kind: lost data
Status: fixed

## How it showed, and its cause

The marks tell an old disk, but not one file that has lost its end. Etcd takes such a log for one that a crash has torn. In a test, that member and one that lagged elected a leader, though neither log had an acknowledged write.
Etcd also believes the database's note of the last entry that it applied, which has no checksum. With that lowered, a member applied entries twice and served from the result. Nothing compared one member with another.

## The fix

A member keeps that index in a file of its own. Before etcd starts, the database and the log must both have reached it (`voter/applied.go`). Otherwise the member does not run, and is replaced.

Each scrub also gives the sum of all records at a few round revisions. Members exchange those twice a minute, and one gives up its seat if most voters, and at least two, agree on another sum (`voter/compare.go`).

## What it cost

A file `ledger/applied`, whose absence means nothing is known; a second reading of the log at each start; and a small call from each member to each voter every 30 s.

## The test

`TestAMemberWhoseLogHasLostItsEndDoesNotVote`, `TestADatabaseThatMisstatesItsPlaceInTheLogCostsTheSeat` and `TestAMemberThatDiffersFromTheOthersCostsTheSeat`. Each failed without the fix.
`TestAScrubPassesMembersThatRestartAndAreGivenSnapshotsUnderLoad` now also demands that sound members find the same sums.

## What cannot be fixed

A disk that loses just what it synced in its last tenth of a second cannot be told from one that never got it, unless each write waits for a second record elsewhere. That record is what the other voters are.
So a write was lost only if its other holder also stayed away. Since [M2307](M2307.md), each write does wait for a second record on its own machine. A member that goes wrong in a way that no checksum shows serves until the next comparison, which is a minute or two.

## Attempts to break it

An independent reader started folders that 82f0afa had written, one of them from a snapshot, with this version, then with the old one, and twice more with this, killing all nodes each time. Every member kept its seat, also through 100 s of comparisons.
The first two tests failed with their checks undone. See also [M220](M220.md).
