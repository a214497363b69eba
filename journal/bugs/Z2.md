# Z2: A failed `stat` makes a Delta table's files plain ones

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. While `stat` of `_delta_log` gave `ESTALE`, a load took an outdated file too, and summed 65 for 35. `tableFormat.isAt` took every error for "no log".

## The fix

The load or the listing fails unless it can tell, for all four formats. So it does if the folder's links cannot be resolved, or Databricks' markers cannot be listed. [The list of failed reads](failed-reads.md) has the other places.

## What it cost

A load fails during such a fault, and must be repeated.

## The test

`TestALogThatCannotBeSeenIsNotAbsent` and `TestCommitMarkersThatCannotBeListedAreNotAbsent`.
`check/bugs/Z2_failed_stat_makes_a_delta_table_plain_files.py` plays it on real processes.
