# M3450: A day that is corrected in another order of folders keeps its old rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A table's folders change from `region=/day=` to `day=/region=`, and an old day is corrected with `--replace --drop-unmatched corrected/day=D`.
If the correction had other regions, or `--append` was given as a refusal advised, braid said "replaced nothing", and the day had 200 rows for 100.

Two whole names were already one partition in any order. But `partition.Set.Covering` went by the prefixes of a name, so `day=D` did not cover `region=eu/day=D`.
The tombstones of replaced files had the same fault, and their ids had the old order too, so a replaced file came back if it was moved to the new layout.

## The fix

A named partition covers each one that has all its terms. Replacements, reverts, tombstones and retention all ask that one method, and the function that gave prefixes is gone.
No stored name changes, so it holds for tables of every format. A tombstone is looked up under each order of the offered file's folders, for up to six of them.

Two cases are refused instead, even with `--append`, if the old partition lies outside the named folder. The files lack one of its columns, and so may be one region's correction. Or they lack its day.
The first version of the fix missed the second: after a change to `region=/day=`, a script that replaces `region=eu` with `--drop-unmatched` would have lost all the earlier days.

## The test

`internal/ledger/partition_order_test.go` plays each command on both orders, and wants the same outcome.
