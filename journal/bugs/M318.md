# M318: A costly condition on an Iceberg table's time can run the planner out of time

Kind: broken promise
Status: open

## How it showed, and its cause

Found by attacking the fix of [M265](M265.md), in one process, and caused by it. On 1,000 days, `EXISTS (FROM range(2000) r(i) WHERE ts::VARCHAR LIKE '%' || i::VARCHAR || '%')` was refused, with the reason,
after the planner's 30 s of CPU time. The scan runs a correlated subquery 96 times for each day, and nothing bounds its rows. An OR of 30 patterns took 6 s, so one of some 150 would probably be refused too.

## Why it stays

No fix was tried. To scan no subquery, or only so many conditions, would let such a job finish without a day that it names, which is worse than a refusal. The same holds for undoing M265.
A range of `ts` beside the condition narrows the scan to its days.

## The test

`check/bugs/testdata/internal/await/bug_M318_test.go`, which is expected to fail. It passes in 0.1 s with the scan turned off.
