# M7301: `--replace` swaps a partition's rows for a file that has only a rejected line.

Kind: lost data
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

Lost data, unless someone reverts it within a day. Plain use, with a broken export. Promise 44: a replacement is refused if "the new files have no rows" (docs/reloading.md).

A list is replaced every night with `braid load --replace --on-error quarantine`. One night the export leaves a header and the line `ERROR: connection refused`.
The command exits with 0, and says "loaded 0 rows from 1 file" and "replaced 5 rows". The table is empty. A header alone is refused, and the rows stay.

## The cause

`refuseEmpty` in `internal/ledger/tabledb/replace.go` tests `Rows > 0`, and `Rows` counts rejected lines. See [M7300](M7300.md).

## The fix

`Partition.HasTrueRows` is the one test of whether a partition was delivered. Retention's horizon, the refusal of an empty replacement, a site's dates and deliveries, its watermark, and the dates of a running total all use it. Tests of whether there is anything to read or to keep still go by `Rows`.

## What it cost, and what is left

A day whose only line is rejected now holds jobs until it is loaded again or sealed, as an empty file does.

## The test

`check/bugs/M7301_replace_takes_a_rejected_line_for_rows.py`.
