# M7654: One row from a wrong clock holds three nights' jobs, although the site has stated midnight.

Kind: other promise
Status: fixed

## Who found it

The tester of the clients, after the fixes of M5204 and M5205.

## How it showed

Jobs wait in vain, and a regression: a97ca6ca runs them. Plain use, all in UTC. Promise 22, and docs/waiting.md: "Quiet hours and closed depots hold no job".

A site has rows from nine to five, and states `--through` midnight each night. One folder has one row from 03:00 of its next day. Two days later, `WHERE day = D` still waits: "has delivered table only up to 00:00 UTC, and the job needs it up to 09:00". The site's next statement comes a day later, and a job waits six hours at most.

## The cause

`offsetsOf` in `internal/decide/await/offset.go` lets one row rule out offset zero. `lastRowOf` then takes the lowest offset that the quiet mornings allow, which is nine hours. A watermark needs two witnesses, but an offset only one. It is the mirror image of [M7651](M7651.md).

## The fix

Once there are three partitions, a row beyond its partition's end counts only if another partition has one too, or if it is in the newest.

## What it cost, and what is left

Such a row in the newest partition still holds that night's jobs, since the site may be a western one. A seal releases them.

## The test

`check/bugs/M7654_one_early_row_holds_a_day_that_is_stated_complete.py`.
