# M501: A passed-over stray date makes a newer site owe every kept day

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked M367's fix found it. A site that had begun two days before offered a file of `day=1970-01-01` to a table that kept 30 days. Jobs on the last week then waited for that site's days before it began.
The passed-over date was noted as the beginning of the site's history, and jobs recognise a mistyped date only while it is loaded. The new test showed that expiry did the same, and so did a drop at all sites, through `LastDropped`.

## The fix

Passing over, expiry and drops now ask one question before a date is kept as part of a site's history (`Table.mistypedAt`). It is left out if it is over 90 days from the present and from the dates on either side, or over two steps in a table whose dates are further apart.

## What it cost

Each of those reads the names of the table's partitions once more, which was not timed. A stray date that a folder has noted already stays noted.

## The test

`TestAMistypedDateNeverBeginsASitesHistory` in `internal/ledger`, which was seen to fail without the fix in all three ways. `TestAnExpiredDateOfAYearlyTableIsNotTakenForMistyped` guards against going too far. The tester's case was rerun on real nodes, and passed.

## Attempts to break it

On real nodes, an independent tester had a new site offer or load dates of 1970, of 2072 and of last year, which were passed over or dropped. Jobs on the last week ran, and still waited for a day that the site really lacked.
A date only 40 days old, or two old dates in a row, still begin its history, as the documents say. Expiry was only read.
