# M7051: A drop misses the newest loads of a site that is out of reach, and jobs then count their rows.

Kind: wrong answer
Status: fixed

## Who found it

It was a known limit, in docs/reloading.md.

## How it showed

Site b is cut off, and loads files of a day. An administrator drops that day at every site, and is warned. When b returns, jobs count the rows that should have gone, with no sign.

## The cause

Nothing recorded what the drop had meant for a site that did not pause.

## The fix

The table's head records the drop for that site. Before any job reads its tail, the site looks for loads that the drop would have taken, and owes their partitions. Jobs then wait until the user has dropped or kept those rows, and has run `braid forgo`.
A load that the cluster's clock dates after the drop stays, and holds nobody, since to drop a day and load it again is the usual order. [The journal](../whole-tables.md) says why braid does not drop the earlier ones by itself.
The cost is that wait. If the dark site's clock runs ahead, a load from that long before the drop still passes for a later one.

## The test

`TestALoadThatADropHasMissedHoldsJobsUntilTheUserDecides` in ledger.
