# E8: A list or range of dates that reaches tomorrow needs neither tomorrow nor today

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: such a filter needs "each of them, even one that no site has yet, up to tomorrow". `day = tomorrow` waits for a late site. `day IN (today, tomorrow)` and `day BETWEEN ... AND tomorrow` do not, though another site has loaded tomorrow. They do not wait for
today either, if no site has it yet. There is no warning. Tomorrow by UTC is today for much of each day in Asia, so `day BETWEEN current_date - 6 AND current_date` with `--time-zone Asia/Tokyo` meets this every night (it was seen with Pacific/Auckland). So does a month to date that is written with the month's last day.

Cause: internal/decide/await/late.go:176 calls a filter open if it passes `c.ahead`, the first period after now, and lines 177-196 then drop every date that is in the future or that no site has. Fix: call a filter open only if it passes `farOff`. With an upper bound, need every date that it passes up to `now + soon`.

Evidence: reproduced 3 of 3 times with E8_no_wait_for_range_to_tomorrow.py (three cases).

## The fix

A filter is open only if it goes on for 40 days after the job's clock. Any other needs each date that it passes, up to tomorrow. See [Waiting by default](../waiting-by-default.md).

## What it cost

Availability: unless the times of a table's loads show that it never has a day so soon, a month to date that is written with the month's end waits for today and tomorrow, until its filter is ended sooner. The job's status says so.

## The test

`TestAnUpperBoundNeedsEveryDateUpToTomorrow`, seen to fail without the fix.

## Attempts to break it

See [Waiting by default](../waiting-by-default.md#attempts-to-break-it), for the rule that these fixes share, and the random worlds of [J1](J1.md).
