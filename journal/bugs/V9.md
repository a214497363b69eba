# V9: The longest deadline passes at once

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester who reviewed the design found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise: 6c and 20. 3 of 3 runs.

A job with `--deadline 2562047h47m16s` fails four seconds after a site goes dark: "the deadline passed". One with `2000000h` waits. By reading, `2562047h` does so once the site's lead is 47 minutes old.

Cause: driver/attempt.go adds the lead's age to the time that is left. The sum overflows, and `max(1, ...)` makes it one nanosecond.
Fix: refuse a deadline beyond some years, in `specOf`. Times of `2562047h` in the policy and in `--max-time` did no harm in one short run.

## The fix

The driver counts any deadline beyond a hundred years as a hundred years. A refusal would have broken programs that give the longest duration to mean "never", and would not have helped a job that is already recorded.

## What it cost

Nothing.

## The test

`TestTheFarthestDeadlineIsNotTakenForTheNearest` in `internal/run/driver`, and the tester's script.
