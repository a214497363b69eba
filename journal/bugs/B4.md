# B4: Jobs finish, unmarked, although braid knows that rows which they read are missing

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/second-tester.md (findings 11, 12, 22, and "a table without dates"), journal/late-sites.md, and docs/sql.md ("A job that may read such a date gets a warning", added in `3837d7f`).
The brief says "never reported finished while any input site's data is missing", and second-tester.md itself says that a scheduler reads no warning.
These five finish with exit code 0 and an empty `partial`. A load into an older date has failed, and the job reads all days, or names the day through VALUES. A site has
skipped a day, and the job reads all days, or names it above a window. A load into a table without dates has failed, which gives not even a warning.
Nor does a job wait for an open load into such a table. The causes are internal/decide/await/late.go:86, internal/run/driver/late.go:274 and :475, and internal/ledger/setback.go:141.
A failed or open load is a fact and no guess, and `forgo` now ends the wait. So hold every job that may read such a partition, dated or not. For skipped dates, wait or mark the output partial.
Reproduced 2 of 2 times with B4_known_missing_rows_only_warn.py.

## The fix

Every gap, failed load and open load holds each job that may read its partition, of any age and with a date or without. See [Waiting by default](../waiting-by-default.md).

## What it cost

Availability: such jobs wait until the rows come, or until `braid seal` or `braid forgo`.

## The test

`TestAGapHoldsEveryJobThatMayReadIt` and `TestAFailedLoadHoldsEveryJobThatMayReadItsPartition`, seen to fail without the fix.

## Attempts to break it

See [Waiting by default](../waiting-by-default.md#attempts-to-break-it), for the rule that these fixes share, and the random worlds of [J1](J1.md).
