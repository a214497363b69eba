# Y14: `region=eu/day=D` is not seen to lie inside `day=D`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 59. History is exported again with one more partition column. Below the day that is refused; above it the load passes, and each row counts twice.
Cause: `checkNesting` in `internal/ledger/partition_names.go` goes by `lineage`, which has only prefixes.
Fix: one partition is inside another if it has all of its terms, in any order, as `selects` has it. `scope.covers` and `checkReplace` have the same prefixes, so by reading `--replace` misses such rows too.

## The fix

A new partition is refused if it has all the columns and values of one of the site's, or the other way round, in any order. So is one that divides the same day by other columns. That also holds for what a replacement would leave. [The design](../partition-values.md) has the rule and its options.

## What it cost

A site that means to add rows to one day in two layouts needs `--append`.

## The test

`TestAPartitionThatTheSiteMayHaveUnderAnotherNameIsRefused` and `TestAReplacementInANewLayoutDoesNotLeaveTheOldRowsBesideIt` in `internal/ledger`. The script in `check/bugs` plays it on real nodes.
