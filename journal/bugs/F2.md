# F2: Retention drops today's rows if another partition value looks like a date

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 17e says that a policy "drops only partitions that are older than it says". A table is partitioned as `year=2027/month=1/day=5/store=20100315`. The store's number is taken for the date, so `retain --days 90` drops today's confirmed rows of that store. Its later files are passed over, and the load exits with 0 and says, falsely, "nothing to load: sales has these files at a already". Any table with eight-digit identifiers will have some such values. `store=20100315/event_date=2027-01-05` is passed over too.

Any value that parses as a whole date beats `year=/month=/day=` (period/period.go:92). Choose the date's columns once for a table, and never expire a partition of which any date is recent. Also, the note on expired files is lost when nothing else is new (ledger/load.go:99), so every late file for an expired day gets that false message.

Reproduced 3 of 3 times with F2_retention_by_an_id.py. C3 is related.

## The fix

See [C3](C3.md), which has the same cause, cost and tests. A load also no longer refuses `store=55500001` for having no date beside `store=20100315`.

A load whose only new files would expire at once now says so, and does not count them as loaded before (`TestALoadDoesNotClaimThatTheTableHasFilesWhichWouldExpire`, seen to fail without that). `BeginLoadResponse` and the load's JSON have a new field, `expired`.

## Attempts to break it

See [C3](C3.md), whose reading of names this shares.
