# V9: The longest deadline passes at once

Kind: other promise
Status: open

## How it showed, and its cause

The tester who reviewed the design found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise: 6c and 20. 3 of 3 runs.

A job with `--deadline 2562047h47m16s` fails four seconds after a site goes dark: "the deadline passed". One with `2000000h` waits. By reading, `2562047h` does so once the site's lead is 47 minutes old.

Cause: driver/attempt.go adds the lead's age to the time that is left. The sum overflows, and `max(1, ...)` makes it one nanosecond.
Fix: refuse a deadline beyond some years, in `specOf`. Times of `2562047h` in the policy and in `--max-time` did no harm in one short run.

## What has been done

No fix has been tried yet. `check/bugs/V9_longest_deadline_passes_at_once.py` still shows it with DuckDB 2.0.1, and is expected to fail.
