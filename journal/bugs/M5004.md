# M5004: A seal that a cut-off site has confirmed outlives the drop of its rows, and a job finishes without that site's day.

Kind: wrong answer
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: a site is cut off. "A drop removes the seals of those rows, and jobs may wait for their dates again" (docs/reloading.md), and "Complete" in docs/guarantees.md.

Sites a and b have each loaded and published 100 rows of a day, in a table with `--seal-by day`. Site b is cut off, and seals the day. Then an administrator drops the day at every site, and a loads and seals its corrected files.
When b returns, its seal is published, although its rows are gone. A job on that day finishes with 100 rows in place of 200, unmarked and with no warning. Site b's load of its corrected files is refused, since "b has sealed" the day.
If b seals before it is cut off, the job waits for b, and b's load succeeds. The drop warns only that b's unreported rows stay. Its advice to run it again would also drop a's corrected rows, and comes too late for a job that was waiting.
It repeated 3 times in 3.

## The cause

`Publication.addNews` in internal/ledger/tabledb/publish.go writes every seal of the tail. It does not look at `Grant.Missed`, which says that a drop went on without the site. An `Event` does not record the version that it was judged against.

## The fix

A drop records, in the table's head, each site that did not pause for it and what it took there (internal/ledger/tabledb/missed.go). A detach does too. A seal has the version that it was judged against.
One that the drop would have removed, had it been published, counts neither in the site's own view nor in its publication. So the site can load the day again, and jobs wait for its new seal.

The cost: two stored fields, and up to 16 small records in the head for each site that misses drops. A site that seals after the drop, but before it has heard of it, must seal again too, since its rows are gone all the same.

## The test

`TestADarkSitesSealDoesNotOutliveADropThatWouldHaveRemovedIt` in run/publish, and
`check/bugs/M5004_seal_of_a_dark_site_outlives_the_drop_of_its_rows.py`.
