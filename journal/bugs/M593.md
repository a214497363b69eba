# M593: A sign or a fraction hides the partition that a filter names

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who attacked the fix of [M545](M545.md) found it on a real node. On a table that is sealed by `batch`, the filters `-batch = -2`, `batch + 0.5 = 2.5` and `batch + batch = 4` finished without waiting for a batch 2 that nobody had begun.
That fix undoes only an operator between the column and a constant, and starts from constants that are already rounded to the column's type.

## The fix

On a column of whole numbers, `Filter.Named` also evaluates each piece of arithmetic for 0 and for 1, and solves the straight line through the two results for each of the filter's constants. The solutions must pass the same trial as any other value, so `-batch <= -2` still names nothing.
Nor does arithmetic that is no straight line, as in `batch * batch = 4`, or a sign on a column of text, as in `-city::INT = -2`, which many spellings pass. Such a job waits, like one without a filter, for every partition that some site has begun.

## What it cost

Such jobs now wait for the seals, as they do with `batch = 2`.

## The test

`TestAFilterNamesAPartitionToSealWhereverItStandsAndHoweverItIsWritten` in `internal/plan`, in which six more queries were seen to fail without the fix.

## Attempts to break it

An independent tester ran 25 filters with signs, fractions, ranges and remainders on a real node. The 13 that name no unsealed batch all ran, and 11 of the 12 that do name one waited.
The exception was `-batch = -20270104000000001` ([M612](M612.md), open).
