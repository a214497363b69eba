# E6: A job does not wait if its date is text, or if its OR has a constant branch

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

The second promise, and docs/sql.md: "A filter may be any expression of the partition's columns and constants". These finish without a late site's rows, where `day = '...'` waits: `dt = strftime(current_date, '%Y%m%d')`,
`day = '...'::VARCHAR`, `day = wanted` with `(SELECT '...' AS wanted)`, and `$day IS NULL OR day = $day`. A plain date is lost too if any other condition compares a number with computed text. These are very usual forms, and the first is the natural one for `dt=20270104`.
The forms with text also turn off all of the scan's pruning.

Cause: internal/plan/split/pruning.go:104 writes `=` as `min <= x AND max >= x`, which DuckDB will not bind for a VARCHAR `x`. internal/plan/prune.go:148 takes that error for "every partition passes". Line 74 of pruning.go takes a constant for true. Fix: keep a constant branch as it is, and
for a partition's single value try the user's own condition. If the question still fails, ask it condition by condition, and warn.

Evidence: reproduced 3 of 3 times with E6_no_wait_for_text_date.py (seven cases).

## The fix

`plan/reach` tries the user's own condition on a partition's values. If DuckDB cannot evaluate the whole, it goes without only the parts at fault. See [Waiting by default](../waiting-by-default.md).

## What it cost

Nothing.

## The test

`TestADateMayBeTextOrOptional`, seen to fail without the fix.

## Attempts to break it

See [Waiting by default](../waiting-by-default.md#attempts-to-break-it), for the rule that these fixes share, and the random worlds of [J1](J1.md).
