# M2747: `braid drop --load` of a table's only load forgets the types that `--type` named, so the next load reads money and codes as DOUBLE.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

A table is set up by a sample load with `--type amount=DECIMAL(9,2) --type version=VARCHAR`, and that load is dropped. The next load has no flags. Its 0.10 and 0.20 then add up to 0.30000000000000004, and the versions `1.10` and `1.1` have become one value. It showed on every run. It is a regression: 66e960da does the right thing.

## The promise

Later loads are read as the table's types. docs/reloading.md now says that such a column gets its type from the next load, but a type that the user named did not come from a bad file.

## The cause

`narrowed` in internal/ledger/narrow.go, with `typesToo`, clears the type of every column that only the dropped load had.

## The fix

`narrowed` does not clear a type that a load's `--type` named (`namesTypeOf`).

## What it cost, and what is left

To be rid of a wrong `--type`, drop the column.

## The test

`check/bugs/M2747_drop_of_the_only_load_forgets_named_types.py`.
