# M3046: If one region of an expired day is loaded again with more rows, the other region reads as empty without a warning

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to jobs and waiting.

## How it showed

A day with the regions eu and us expires, and the policy is ended. Only eu is loaded again, from a new export that has as many rows as both had. A count of region us on that day gives 0, with no warning.
With eu's old rows the job is warned. It showed in every run. It takes little if the missing region is small, since the large one need only grow by that much.

## The promise

Promise 17e: a job that may reach expired rows fails or has a warning. docs/retention.md states the rule by counts, which is weaker than that.

## The cause

`PartlyBack` (ledger/retention_counts.go), from the fix of [M2502](M2502.md), compares one count of rows for the whole day, over all sites and labels.

## The fix

The day's count is now a checksum in which each partition's rows have their own weight, and it must be equal.

## What it cost

A day that comes back with other counts of rows warns until it is sealed.

## The test

`check/bugs/M3046_one_larger_region_stands_for_a_whole_expired_day.py`, which shows the bug without the fix.
