# M545: Arithmetic on a sealed column hides the partition that a filter names

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M504](M504.md) found it in the planner's test, on a lead from a tester. On a table that is sealed by `batch`, the filter `batch + 1 = 3` named no partition, so a job would not wait for a batch 2 that nobody had begun.
The fix of [M342](M342.md) tries only the filter's own constants, and 2 is not among them.

## The fix

`Filter.Named` undoes each addition, subtraction and multiplication of the column by a constant, and tries the results along with the constants. They must pass the same trial, so `batch + 1 >= 3` still names nothing.

## What it cost

Such jobs now wait for the seals, as they do with `batch = 2`.

## The test

`TestAFilterNamesAPartitionToSealWhereverItStandsAndHoweverItIsWritten` in `internal/plan`, in which three queries with arithmetic were seen to fail without the fix.

## Attempts to break it

An independent tester ran some 30 filters with arithmetic on sealed numbers and dates on a real node. Those that picked out an unsealed partition waited, and ranges and remainders did not.
The exceptions were `-batch = -2`, `batch + 0.5 = 2.5` and `batch + batch = 4`, which finished without the seal ([M593](M593.md), since fixed).
