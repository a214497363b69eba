# C7: `drain SITE --to HEIR` never ends in a cluster of about 100 tables

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/operators.md and promise 31: "A drain ends". A draining site loses its member of the ledger at once, and so reads over a link. Listing the tables takes one round trip for each, in turn, and one try may last 20 s at most. With 100 tables at 240 ms, no load ever begins to move, `drain` says "rows … are still to be moved" for ever, and nothing is logged. A request has only 15 s, so with 60 tables at 200 ms `braid tables` already fails at that site. By reading, the same befalls any site whose member is down, and there `keep` no longer gives up idle loads.

Cause: ledger/table_store.go:172 (`histories`), within ledger/ledger.go:51; called from membership/heir.go:80. Fix: read all the version keys in one request, and then only the tables that changed, in batches.

Evidence: reproduced 2 of 2 times with C7_drain_hangs_with_many_tables.py.

## The fix

Listing the tables reads all their versions in one request, and then only the tables that have changed since this node last read them, 512 at a time (`ledger/table_store.go`).
A thousand tables take about two seconds at 240 ms the first time, and one round trip after that.

## What it cost

Nothing.

## The test

`TestAThousandTablesAreListedAndForgetASiteOverALongLink`, in `internal/ledger`, which was seen to fail without the fix.

## Attempts to break it

An independent reader loaded 1,000 tables, and one more of 1,101 loads, at a site 240 ms from three others, on a busy machine. That found [M125](M125.md) and [M126](M126.md). The drain then moved 588 tables in five minutes,
steadily and without a warning, and was broken off for [C6](C6.md). So it had not reached the table of many loads, and 5,000 loads were not tried. At that pace they would take about forty minutes.

An independent tester made all 5,000 loads, in 999 tables of four and one of 1,004, at 240 ms on a very busy machine. That found M382. The drain moved about 1,790 of them in 18 minutes, without a warning after its first half minute,
and had not reached the large table when the tester's time ran out; so a drain of this size has still not been seen to end, and would take about fifty minutes. A forced removal then took 8 s, no table named the site, and the heir still listed all that had moved.
