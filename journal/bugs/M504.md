# M504: A constant that is no partition is awaited on a table with --seal-by

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M342](M342.md) found it. Every city was sealed, yet `contains('Rome,Oslo', city)` waited for a seal of `city=Rome,Oslo`, and `replace(city, 'R', 'H') = 'Home'` for one of `city=Home`, until the job failed.
A part of a filter names its constants only if it holds for no other value, but braid tried too few others. `CASE WHEN city = 'Paris' THEN k > 0 ELSE true END` waited for Paris, because each branch of an OR was judged alone, even beside one that is always true.

## The fix

`Filter.Named` also tries the values that have been begun, and parts of each text. A begun value does not count if it is only another spelling of a constant, as `month=01` is, or if the condition fails on it with an error.
An OR with a constant branch that is true names nothing. That also covers an optional filter that is switched off, such as `'all' = 'all' OR city = 'Paris'`.

## What it cost

The planner asks DuckDB a few more small questions for each filter on a table with `--seal-by`. That was not measured.

## The test

`TestAFilterNamesAPartitionToSealWhereverItStandsAndHoweverItIsWritten` in `internal/plan`, in which nine new queries were seen to fail without the fix. Others guard the partitions that must still be named. The tester's script passes on real nodes.

## Attempts to break it

An independent tester ran about 90 filters on eleven sealed tables on a real node, and found none that this fix had made worse.
A partition whose timestamp is spelled with a `T` was awaited in another spelling although it was sealed ([M592](M592.md), since fixed), and `city = 'Paris' OR city <> 'Paris'` waits for Paris. Both did so before the fix too.
