# M2744: A second country's or weekday's file is refused as a misplaced correction if its name has no digit.

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

`country=de/prices_de.csv` is loaded. `country=fr/prices_fr.csv`, which has nearly the same products, is then refused. So is the snapshot `day=2027-01-05/stock_tue.csv` after `stock_mon.csv`, and with it every later night of that folder. `--append` is the way out. It showed on every run. It is a regression: 66e960da does the right thing.

## The promise

docs/reloading.md says that daily snapshots need no flag.

## The cause

`isRenamedCopyOf` in internal/ledger/lookalike.go takes any other name without a digit for that of a corrected copy.

## The fix

`isNamedInSeries` also exempts a name that has a weekday, a month or a word of its partition's values.

It came back at a97ca6ca, whose fix of [M2356](M2356.md) refused every such second file, and the reproduction was changed to expect that.
The reproduction is now as it was, and a refusal again takes a second sign. In partitions that have no time, such as countries, a name is no sign at all.

## What it cost, and what is left

A misplaced correction with such a name is not seen. Weekdays and months are known only in English.

## The test

`check/bugs/M2744_next_partition_with_a_word_in_its_name_is_refused.py`.
