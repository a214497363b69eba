# M3100: A day that has expired twice is counted twice, so jobs are warned though all its rows are back

Kind: other promise
Status: fixed

## Who found it

The tester of the core.

## How it showed

A day expires, the policy is ended, and the day is loaded again. Jobs have no warning. After the same steps once more, the answer is right but warns that "not all the expired rows" of that day "are known to be back". It showed in 2 of 2 runs.

## The promise

docs/retention.md: jobs are warned "until each of its partitions has just as many rows as expired".

## The cause

`Retention.counting` (ledger/retention_counts.go) adds the second expiry to `DayRows` of the first. By reading, it doubles `DayFiles` too.

## The fix

A day that is wholly back is not added to `DayRows` when it expires again, and its `DayFiles` become those that it has then (`Retention.recounted`).

## What it cost

A day that was only partly back is still added, since its rows may be new ones. So are the loads beyond the first 200 that expire at once. The count is then too high, which only keeps the warning until the day is sealed.

## The test

`TestADayThatExpiresAgainIsCountedOnce`, and `check/bugs/M3100_day_that_expired_twice_is_never_whole_again.py`.
