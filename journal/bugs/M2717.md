# M2717: A job waits for a missing label although its filter leaves out just that label of that day

Kind: crash or hang
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

A site's `region=us` comes a day later than its `region=eu`, so a report reads `day = <yesterday> AND region = 'eu' OR day = <the day before> AND region = 'us'`. Both partitions are loaded.
The job waits for yesterday's `region=us`, which it cannot read. The seal that the status names would shut those rows out.
This is a regression of b48bdc05: 66e960da answers at once.
It showed every time, with `check/bugs/M2717_filter_that_excludes_the_missing_label_waits.py`.

## The promise

docs/waiting.md: a missing label "holds each job whose filter does not exclude it".

## The cause

`need.reaches` in `internal/decide/await/late.go` tries the filter on the gap's period and on its label apart. Each passes, though the two together do not.

## The fix, and what it leaves

The filter is also tried on the missing partition's whole name.

## The test

The script, and its control.
