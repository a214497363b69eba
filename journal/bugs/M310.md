# M310: A node that missed a drain deletes the second site's copy of the ledger

Kind: lost data
Status: fixed

## How it showed, and its cause

Found in an attempt to break [M282](M282.md). Of three sites with one node each, one was down while another was drained. In one of four runs, the node that came back heard that its seat had gone before it heard of the drain.
It still counted three sites, so it kept no `ledger.last`, and only one site had a database until it had caught up in a new seat.

## The fix

The only node of a serving site keeps the file however many sites it believes to stay (`giveUpSeat` in `voter/witness.go`). Where three do, the file is deleted as soon as members at two others answer ([M280](M280.md)).

## What it cost

With three sites or more, the room of such a node's old database is freed a moment later.

## The test

`TestASitesOnlyNodeKeepsItsCopyThoughItKnowsOfNoDrain`, which failed without the fix. The first case was run six more times, with real etcd members on the tests' mesh, and the copy was kept each time.

## Attempts to break it

Its author tried first: the five cases in [M282](M282.md) were run again with it, and passed.

An independent tester then used real nodes. The second site was down during the drain, and the first was wiped before it returned, or just as it changed its seat: both times it kept its copy, and a restore there gave a finished output.
It also did after a pause, and at a site of two nodes that were both down. Two cases beside it lost outputs. What is confirmed while the second site is down has no second copy once the third is drained ([M380](M380.md)). And a node keeps no `ledger.last` if its site has another that is drained or down ([M381](M381.md)).
