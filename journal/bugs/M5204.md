# M5204: A filter on both the partition's date and some hours waits for no site, if the folders go by a local date.

Kind: wrong answer
Status: fixed

## Who found it

The tester of plans and waits, at a97ca6ca.

## How it showed

Wrong answer. Plain use. docs/waiting.md: a job whose filter "has an upper bound, no later than tomorrow ... waits until every site's watermark has reached it".

A table has a watermark on `ts`, a `TIMESTAMPTZ`, and folders `day=...` by the date in Tokyo. Site b has delivered up to 01:00 there. `WHERE ts >= 'D 03:00' AND ts < 'D 04:00'` waits for b, and then gives 12 rows. With `day = 'D' AND` in front, as one writes to skip folders, the job runs at once and gives 6, with no warning. So do `day = 'D' AND ts < 'D 04:00'` and `day >= 'D' AND ...`. It is the same with `--lateness` as with `--through`. It hits every hour whose local date is not its date in UTC, which is nine hours of each day in Tokyo. It repeated 3 times in 3.

## The cause

`BoundSearch.namesOf` in internal/decide/await/watermark.go tries the filter on made-up partitions whose `day` is the UTC date of `ts`. None of those passes both conditions, so `Take` finds no last span, and the bound stays at the start of the search, which every site has passed.

## The fix

A span of the column is tried with every date that the site's own rows allow, and no longer with its date in UTC. [Two clocks](../two-clocks.md) has the design.

## What it cost, and what is left

The planner tries up to twice as many names, in the same three rounds.

## The test

`check/bugs/M5204_filter_on_a_local_date_and_its_hours_waits_for_nothing.py`, and `TestInAnyZoneAWithheldRowHoldsItsJobAndNothingElseDoes`.
