# M820: A failed load holds no job if its column's type would round its partition's value

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core saw it once, and another found it on real processes. A load of `n=1.5` failed where `n` was a `BIGINT`, and a job with `n < 2` finished without it. So did one that asked for an hour, after a failed load with a time in a `DATE` column. The filter was tried on the value as the column's present type has it, which the repeat then widens.

## The fix

A value that the cast changes rules nothing out, like one that fails it (`read` in `plan/reach/filter.go`).

## What it cost

Such a failure holds every job that filters on that column.

## The test

`TestAValueThatItsColumnWouldRoundRulesNoPartitionOut` in `internal/plan`. It failed without the fix. The tester's script then passed.

## Attempts to break it

On real processes, another tester tried 15 failed partitions. Fractions in an integer column, and times or other text in a date column, held the job, and three plain values held no job that ruled them out.
`n=007` and a fraction of 22 places still go by the value that the cast gives, but an integer column refused the repeats of those loads too.
