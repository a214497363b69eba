# M7300: A file that has only a rejected line lets retention empty a table.

Kind: lost data
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

Lost data, for good. Plain use, with a broken export. Promise 48: "retention never empties a table" (docs/reloading.md). It is [Y22](Y22.md) again, by way of quarantine.

A table keeps two days and is loaded with `--on-error quarantine`. Its export has been broken for ten days, and yesterday's file has a header and the line `ERROR: connection refused`.
The limit of 1% is rounded up, so the file is accepted: "loaded 0 rows from 1 file". At the next round of expiry all the table's rows are deleted. With a header alone they stay.
An export that leaves such a file every night empties the table a day at a time, and the mended export's older days are then passed over.

## The cause

`Partition.Rows` counts rejected lines too. `horizon` in `internal/ledger/tabledb/retention.go` tests `partition.Rows > 0` to find the newest partition with rows. [M7301](M7301.md) and [M7302](M7302.md) have the same cause.
By reading, so have the tests of `Rows` in `Retention.Given`, `unsealEmptied`, `AgedOut`, `deliveries.go`, `watermark_rows.go`, `refills` in `failed_load.go`, and `datesWithRows` in `run/driver/skipped.go`.

## The fix

`Partition.HasTrueRows` is the one test of whether a partition was delivered. Retention's horizon, the refusal of an empty replacement, a site's dates and deliveries, its watermark, and the dates of a running total all use it. Tests of whether there is anything to read or to keep still go by `Rows`.

## What it cost, and what is left

A day whose only line is rejected now holds jobs until it is loaded again or sealed, as an empty file does.

## The test

`check/bugs/M7300_rejected_line_lets_retention_empty_a_table.py`.
