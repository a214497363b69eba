# M5004: A seal that a cut-off site has confirmed outlives the drop of its rows, and a job finishes without that site's day.

Kind: wrong answer
Status: open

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

None yet. The finder proposed this. Record that version with each seal. When publishing, leave out a seal that covers rows which were dropped since, and tell the site's operator to seal again.

## The test

`check/bugs/M5004_seal_of_a_dark_site_outlives_the_drop_of_its_rows.py`.
