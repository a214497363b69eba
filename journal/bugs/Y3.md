# Y3: A second spelling of a time is a second partition

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 59 and 17b. DuckDB names an hour `ts=…05%3A00%3A00`, and pandas `ts=…05%3A00%3A00.000000`. A correction by the other tool, with `--replace`, "replaced nothing", and the hour counts twice.
So does `day=2027-01-05 00:00:00` after `day=2027-01-05`: the column widens to `TIMESTAMP`, which turns off the check of a date's spelling. That folder also enters a day that is sealed under `--seal-by`.
Cause: `plainSpelling` in `internal/ledger/partition_names.go` knows only escapes and integers; `checkPartitionValue` in `internal/kernel/partition.go` only `DATE`.
Fix: compare by the period that `period.Parse` gives. `sealName` and `selects` compare text too.

## The fix

A folder's value is typed after its escapes are undone, so both spellings are one `TIMESTAMP`. Loads, replacements and seals compare that value. Where the column is text, as in an older table, the second spelling is refused. [The design](../partition-values.md) has the rule and its options.

## What it cost

A new table's column of escaped times is a `TIMESTAMP`, where it was text. `--type ts=VARCHAR` keeps it text.

## The test

`TestCommandsActOnValuesHoweverTheyAreSpelled` and `TestAPartitionThatTheSiteMayHaveUnderAnotherNameIsRefused` in `internal/ledger`. The script in `check/bugs` plays it on real nodes.
