# M7302: A file that has only a rejected line counts as a site's delivery of its day.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

A wrong answer. Plain use, with a broken export. Promises 2 and 18: a job waits until every site has loaded its date, and "an empty file does not count, since failed exports leave such files" (`internal/decide/await/doc.go`).

Two sites load with `--on-error quarantine`. Yesterday's file at site b has a header and the line `ERROR: connection refused`, and its load says "loaded 0 rows".
A job on yesterday finishes on site a's rows alone, and is not marked as partial. Its only warning is of "1 rejected line", as on any sound night. With a header alone it waits for site b.

## The cause

`internal/ledger/tabledb/nights.go` puts a partition among a site's `Loaded` if `p.Rows > 0`, and `Rows` counts rejected lines. See [M7300](M7300.md).

## The fix

`Partition.HasTrueRows` is the one test of whether a partition was delivered. Retention's horizon, the refusal of an empty replacement, a site's dates and deliveries, its watermark, and the dates of a running total all use it. Tests of whether there is anything to read or to keep still go by `Rows`.

## What it cost, and what is left

A day whose only line is rejected now holds jobs until it is loaded again or sealed, as an empty file does.

## The test

`check/bugs/M7302_rejected_line_counts_as_a_sites_day.py`.
