# M265: A day of an Iceberg table that no site has is not awaited if only a pattern names it

Kind: wrong answer
Status: open

## How it showed, and its cause

Found by attacking the fix of [M137](M137.md). While every site lacks yesterday, a job with `ts::VARCHAR LIKE '2027-01-04 12:%'` or `(ts::VARCHAR)[1:10] = '2027-01-04'` finishes at once. A day that some site has is awaited rightly.

A Hive partition has one value, on which any filter can be tried. A partition by `day(ts)` is a range of times, and samples of it prove something only for a condition that keeps order or depends on the date alone.
Any other may pass every day, and so counts as a job without a filter, which asks for whatever has come.

## What was tried

`reach/ranges.go` was taught three more forms that were found with these: `starts_with`, a prefix of the text of any length, and a quotient of `epoch`. More can be added, but no list of forms is complete.
The general rule would be to wait for every day that such a filter may name. That is every day up to tomorrow, so `hour(ts) = 5`, which braid cannot tell from these, would wait on every sound night until it failed.
Trying a condition on many more samples, only to find which days it names, would mend most of the rest. That has not been built.

## The test

`check/bugs/M265_pattern_on_iceberg_time_names_no_day.py`, which is expected to fail. The three forms are in `TestAFilterNamesIcebergsDaysAsTextOrAsANumber`, seen to fail without them.
