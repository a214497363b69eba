# A drain's rounds of consensus

## The problem

A call of `braid drain` with nothing to do made 13 rounds of consensus in a row, twelve of them reads. It took 4.2 s at 200 ms between sites, and 10 to 16 s at 500 ms.
Reading copies back also took a round for each load. The recorded check kills a call after 10 s, and begins again.

## The change

A request catches up with the ledger once (`ledger.CaughtUp`), and reads from the nearest voter from then on. The order of reads carries the proofs, so three places catch up anew:

- The site's lead, after it has read its log's tails. A load that is published in between would otherwise be in neither. A load from the tails still has its fate read at the leader.
- A removal, after it has read the name's last gain, which guards its write.
- The last look for a removal by force.

| Rounds for a node | Before | Now |
|---|---|---|
| The first call, with nothing to do | 13 | 6, or 7 if its site's log has two voters |
| Each later call while `braid drain` waits | not counted | Three fewer |
| For each published load that is read back | 1 | 0 |

Three of the six fence out late copies of the call, as for every administrative change, and were left alone. The test counts seven, on a site of two nodes. The first guess was four: it overlooked that fence.

## Seeds 63001 and 63002

Their records had not been kept, so their own failures of `work_goes_on` could not be traced. Seed 83008 failed the same promise before this change, beside a CI run, and was traced in their place.

Twelve calls in a row of `braid drain pune --to lima` had no answer, and the operator gave up after 128 s. All clients share that deadline, so the later reports follow from it. `braid status` took 1.3 s at the median.
In the logs of three of those calls, each round took 0.5 to 1.9 s. One call was killed in its ninth round, and one in its tenth. The third had found no obstacle, and was killed in its last look for a forced removal.
So the site had been drained by then, and no call could say so. The first eight rounds read only the sites, the standings and the fence. Such a call for a site now takes five rounds in all.

That seed also had a sort that outlasted its siege, which was not traced.
This change has not yet been through those seeds.
