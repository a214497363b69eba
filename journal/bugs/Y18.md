# Y18: Times with `Z` lose their zone if another site loaded first

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 1 and 60. If the first site's times have no offset, a later site's `23:30:00Z` goes into that `TIMESTAMP` without a word, and a job in Tokyo's zone puts it on the 4th.
In the other order of loading it is on the 5th. In Parquet the same pair is refused. This is not R11, whose text has no `Z`, and is wrong in any order.
Cause: `checkMoment` in `internal/textfile/target.go` refuses only `awayFromUTC`.
Fix: widen to `TIMESTAMPTZ`, as one load of both files does, or refuse until `--type` is given. A bare date in a `TIMESTAMPTZ` column likewise falls on the day before in Chicago.

## The fix

The rules for [types on the way in](../types-on-the-way-in.md) refuse such a load until `--type` is given. That flag is the cost.

## The test

`check/bugs/Y18_later_z_times_lose_their_zone.py` showed it at `571efa79`, and is right now.
