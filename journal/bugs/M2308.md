# M2308: While a vote moves, one of three sites can have half of the votes

Kind: crash or hang
Status: a limit

## How it showed, and its cause

The review of the documented limits listed it, from [C12](C12.md). If that site is lost for good between the two steps of a replacement, the ledger needs a restore.
A commit needs more than half of the votes, so every confirmed write is still at another site.

## Why no fix is possible with etcd

Etcd's server changes one vote at a time. With three sites, the only balanced odd divisions that braid uses are 1-1-1 and 2-2-1. From the first, a step gives 1-1-0 or 2-1-1.
From the second, replacing one of a pair gives 1-2-1 or 3-2-1. In each a site has half. Going by 2-2-2 needs a spare node at the third site, and does nothing for the first case.
Not replacing the voter is worse, since a dead voter leaves the same exposure for good.

Raft's joint consensus would avoid it, but etcd's server does not apply such changes, so that means another consensus library. The steward already takes both steps in one round ([why](../short-quorum.md)).

## The test

`check/bugs/testdata/internal/ledger/voter/bug_M2308_test.go` shows the step.
