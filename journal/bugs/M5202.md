# M5202: On a table with a watermark, `now() - ts > INTERVAL 2 DAY` and other usual filters wait for the end of tomorrow, and so always fail.

Kind: crash or hang
Status: fixed

## Who found it

The tester of plans and waits, at a97ca6ca.

## How it showed

Crash or hang. Plain use. docs/waiting.md: a job with an upper bound "waits until every site's watermark has reached it".

Every site is up to date to the minute, and the filter ends two days ago. The job waits with "has delivered table clicks only up to 2027-01-10 20:24 UTC, and the job needs it up to 2027-01-12 00:00". That time is always over a day away, so the job fails at its deadline. The remedy that it offers is to state `--through` for that future time, which would be false and would release other jobs too soon. `ts < now() - INTERVAL 2 DAY` runs at once. It repeated 3 times in 3.

These wait in the same way, with bounds in the past: `age(now(), ts) > ...`, `epoch(now()) - epoch(ts) > 86400`, `date_add(ts, INTERVAL 1 DAY) < now()`, `date_sub('day', ts, now()) >= 1`, `strftime(ts AT TIME ZONE 'Asia/Tokyo', '%Y-%m-%d') = ...`, `extract(year FROM ts AT TIME ZONE 'Asia/Tokyo') = 2026`, `time_bucket` with a zone or an origin, and `ts::VARCHAR LIKE '2027-01-09 10%'`. So do some filters with no bound at all: `ts::TIME BETWEEN '08:00' AND '17:00'` on a `TIMESTAMPTZ`, `strftime(ts, '%H:%M') = '08:20'`, and `hour(ts) >= h` where `h` comes from a `WITH` of parameters.

## The cause

`Filter.Asking` in internal/plan/reach/opaque.go. If it cannot decide a condition on a range, and its probes of far dates do not pass, the filter counts as bounded and as passing every near date. `BoundSearch` then takes the last near date, which is tomorrow.

## The fix

Differences from a constant, `date_add`, `date_sub`, `time_bucket` with three arguments, and years and sortable texts of any rising expression are now known to keep the order of times, so their bounds are exact. Any other condition that samples cannot decide gives the search two filters: what it is seen to pass, near days included, and what it may pass. So the job waits for the end that was seen, and is otherwise a job without a bound.

## What it cost, and what is left

A job with such a condition, such as `age(now(), ts) > ...`, waits for the last midnight and has the warning of a cutoff. A table without a watermark still awaits each date up to tomorrow for one.

## The test

`check/bugs/M5202_bound_in_the_past_waits_for_the_day_after_tomorrow.py`, and `TestInAnyZoneAWithheldRowHoldsItsJobAndNothingElseDoes`.
