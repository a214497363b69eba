# M3590: A day that a subquery picks costs a scan of every day

Kind: other promise
Status: fixed

## How it showed

`WHERE ts > (SELECT max(ts) FROM model)`, the usual filter of an incremental model, mapped all 40 batches of a table of 60 days. The same time as a literal mapped 2, for a twelfth of the CPU.

## The cause

Splits were pruned only by the literals in a query's text.

## The fix

The subquery runs first and reports its value, and the job is planned again with it ([dynamic filters](../dynamic-filters.md)).

## The test

`check/bugs/M3590_subquery_reads_every_day.py` counts the batches on a real cluster. `TestADayFromAnotherTableSkipsTheOtherDays` counts the splits for sixteen ways to write such a filter.
