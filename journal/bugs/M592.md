# M592: A sealed timestamp is awaited in another spelling

Kind: broken promise
Status: fixed

## How it showed, and its cause

The tester who attacked the fix of [M504](M504.md) found it on a real node; it is older than that fix. On a table that is sealed by `ts`, the folder `ts=2027-01-05T05:00:00` was loaded and sealed. A job whose filter named that time waited for a seal of `ts=2027-01-05 05:00:00` until its deadline.
A filter names a value as DuckDB spells it, and only whole numbers were matched with a begun partition that spells the same value otherwise.

## The fix

The begun values are cast to the column's type before they are compared with the named ones. That also covers times with a zone, and `flag=True`. The begun partition still needs its seals, in its own spelling.

## What it cost

The planner asks DuckDB one more question for each sealed column that a filter names. That was not timed.

## The test

`TestABegunPartitionIsNotNamedAgainInAnotherSpelling` in `internal/plan`, seen to fail without the fix.

## Attempts to break it

An independent tester reran the case on a real node, and tried eight spellings, among them times with `Z`, with milliseconds and without seconds, `True`, `1.50` and `01`. Jobs waited without the seal and ran with it.
A time with `%3A` for its colons is loaded as text, so only a filter with the same text finds it sealed, which is right.
