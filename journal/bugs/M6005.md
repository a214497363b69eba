# M6005: `dbt source freshness` waits for a stale source, and does not report it.

Kind: crash or hang
Status: open

## Who found it

The tester of a week's pipeline, at a97ca6ca.

## How it showed

Crash or hang. One ordinary fault: a site's log has stopped. docs/streams.md presents a watermarked table as a dbt source.

The site's rows end at noon yesterday, and the source may be an hour old. The check's `SELECT max(ts)` waits until the site has passed midnight. So the command hangs in just the case that it is for. The script stops it after 30 s. On a table whose sites had no watermark yet, I let it wait for nine minutes.
A source's `deadline` is ignored, and a profile has no such field, so by the manual the wait is six hours. A fresh source passes at once. It repeated 2 times in 2.

## The cause

The adapter runs the check as an ordinary job, and sets deadlines only for nodes with a materialization (adapter.py; by reading).

## The fix

None yet. The finder proposed this. Answer freshness from the lowest watermark, or from the rows that are there, without a wait.

## The test

`check/bugs/M6005_dbt_source_freshness_waits_for_the_stale_source.py`.
