# M282: When one of three sites leaves, the second deletes its copy of the ledger

Kind: lost data
Status: fixed

## How it showed, and its cause

Found in an attempt to break [M226](M226.md). If two sites of one node each stay, one of them must change its vote for a learner's seat, and so deleted its copy and began a new one. The third site had given up its own by then.
On real nodes, after a drain and after a forced removal, only one site had a database until the learner had its new one, which in one run took over 6 s. With that site, the records of every finished output would have been lost.

## The fix

The only node at one of two sites keeps its old database as `ledger.last`, as a draining site's does (`giveUpSeat` in `voter/witness.go`).

## What it cost

Room for a second database while the member catches up, whatever made it lose its seat. If the other site is lost just then, outputs can be fetched only after `braid restore --own-copy`.

## The test

`TestTheSecondSiteCanRestoreTheLedgerWhileAThirdLeaves`, which failed without the fix. The runs on real nodes were repeated, and the second site had a database at every look, fifty times a second.

## Attempts to break it

An independent reader ran real etcd members on the tests' mesh, and looked every 20 ms for an acknowledged write on the disks of two sites. It was always there, in five cases: two of four sites were drained at once, and then a third;
a drain was undone between the seats; the voter died between the seats, and the ledger was restored; the sites that stayed had two nodes each; and the second site was down during the drain.
When that last case was repeated with the new seat held back, the returning node deleted its copy in one run of four. That is [M310](M310.md).
