# M7402: `braid retain` deletes a dark site's confirmed rows without `--drop-now`, and without a warning.

Kind: lost data
Status: fixed

## Who found it

The tester of the operator's tools, at 51d84192.

## How it showed

Lost data. One ordinary fault, and an operator's number that is too low: a site is cut off while it loads old days, as in a backfill. Promise 48: "If rows would expire at once, the command does nothing until you add `--drop-now`" (docs/reloading.md).

Site c is cut off, and confirms a load of a day that is a month old. An administrator elsewhere runs `braid retain hits --days 7`. It exits with 0, and says nothing of c. When c returns, the rows are published and then deleted for good. If the same day was loaded before the cut, the command is refused and counts the rows. It repeated 2 times in 2.

journal/site-ingest.md has retention go on without a barrier. That is sound for a policy that stands, but it also takes the guard off setting one. Drops and backups at least name a site that they have not heard.

## The cause

`Retain` in `internal/ledger/tabledb/retention.go` finds what is due in the published table only. It asks no site to publish, and does not look for grants that may have a tail.

## The fix

A policy that is new or shorter first has every site publish its loads, unless `--drop-now` is given. It is refused, by the site's name, if one does not answer.

## What it cost, and what is left

Setting such a policy pauses the table's loads for about a second, and needs `--drop-now` while a site that loads it is dark.

## The test

`check/bugs/M7402_retain_drops_a_dark_sites_rows_without_asking.py`.
