# M5006: After a cut, a site with a very wide table can never publish that table again.

Kind: crash or hang
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Crash or hang. One ordinary fault: a site is cut off. "A site goes on loading while it is cut off from the others" (docs/loading.md), and "Available" in docs/guarantees.md: the cluster "needs no operator".

Site b is cut off, and confirms 70 small loads of a table with 4,000 columns. Once it is back, its lead logs "this is more than the ledger can take in one step" every second or two, without end.
Its seal never arrives, so the night's job waits with "site b has not sealed". `--replace` fails with the same error. `braid drop --table` is refused, since "site b did not answer", and advises `braid remove b --force`. I found no command that ends this.
The same loads of a table with 10 columns are published at once, and so are 60 loads of 1,200 columns. By computation it takes about 1,600 columns, at the most loads that one write takes.
The script keeps its loads from being merged by giving each its own `--null`. By reading, a busy site has one batch for each minute of an outage, so 70 minutes do the same.
It repeated 2 times in 2.

## The cause

`Publisher.publish` in internal/ledger/sitelog/publish.go bounds a write by `loadsAtOnce`, which counts 128 records, and each record has statistics for every column. `kv.MostBytes` is 8 MB. Every retry builds the same write.

## The fix

A publication takes only as many records as fit in 2 MB, and always one. If a batch would take along more than that, because its members lie among other loads, they are published one by one.
The cost is one more encoding of each record.

## The test

`TestATailOfLargeRecordsIsPublishedInParts` in run/publish, and
`check/bugs/M5006_site_never_publishes_again_after_a_cut_with_a_wide_table.py`.
