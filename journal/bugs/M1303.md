# M1303: A running total without dates can count a night twice, or miss one

Kind: wrong answer
Status: a limit

## How it showed, and its cause

It is what the fixes of [M1300](M1300.md) and [M1301](M1301.md) leave. A job that reads a staging table has the same SQL every night, and no date in its parameters or filters.

An independent reader (a model) found that it is wider than that. A date in the filter alone turns on only the check for a skipped night.
With `day = current_date - 1`, with the date written in the SQL, or with a second parameter that differs, a second request id counted the night again, with exit code 0.
To refuse a run that asks for the same dates as the last one would also refuse an hourly total over daily partitions. That was not built.

## Why it is a limit

The second request for one night is, but for its id, the very request that a sound next night sends. The same goes for each step of a job that iterates on its own output. A refusal would refuse all of those.
A night that reached no node, and has no dated rows, has left nothing to find. Each output is the right answer to the query that was submitted. A date in `--param` and in the filter turns both checks on.

## The test

`check/bugs/M1303_nights_without_a_sign.py` is expected to fail.
