# M7312: A job whose bound on the watermark's column names an expired date finishes, and overwrites that day's result with nothing.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

A wrong answer with exit code 0, which destroys a right one. It has a warning. Plain use. Promise 48: "A job whose lower bound is among the expired dates fails, unless it has `--allow-partial`. One without a bound runs with a warning" (docs/reloading.md).

A table has `--watermark ts` and keeps three days. A daily table is filled by `INSERT OVERWRITE daily PARTITION (day = $day) ... WHERE ts >= $day AND ts < $day::DATE + 1`. An expired day is computed again, as in a backfill that reaches too far.
The statement finishes, and replaces the only lasting record of that day with no rows. With `WHERE day = $day` it fails, and changes nothing. docs/waiting.md treats a bound "on `ts` or the partitions' date" alike. A table without a watermark does the same.

## The cause

`noteExpired` in `internal/run/driver/late_dates.go` fails a job only by `lowerBounds`, which tries the filters on partitions' names. Those have no `ts`. The expired rows' statistics do show that the filter passes them, but give only the warning.

## The fix

A scan also fails the job if it has a lower bound on a column of times, lets in an expired day by it, and is not ruled out by the expired rows' bounds. A bound over a year before the first expired day counts as none, since `ts > '1970-01-01'` only keeps out wrong clocks. That holds for the watermark's column, and for any whose expired times lie within a day of their partitions.

## What it cost, and what is left

Such a job used to run with a warning, and now needs `--allow-partial` or a later bound. One row from a wrong clock keeps an undeclared column from counting, and the job then only warns, as before.

## The test

`check/bugs/M7312_bound_on_a_time_does_not_fail_for_expired_dates.py`.
