# E9: After a pause of over ten days, a job neither waits nor warns

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

The second promise. docs/sql.md admits that a site which has stopped is not waited for, but promises a warning if "a site has stopped within the last 90 days" or "every site has skipped a date that the filter names". None is given in three cases. After a shutdown of twelve days, one site
loads the first day back and the other is late: `day = that day` finishes with half the rows. All loaders broke thirteen days ago: a job on yesterday finishes empty. All sites lack one date inside a BETWEEN. The first is the first night after a long holiday.

Cause: internal/decide/await/calendar.go:207 marks the first day back as stray, and doubts.go:23 skips what is not `current`. calendar.go:236 makes up no date over ten days past the newest. late.go:190 drops an unloaded date below the newest one. Fix: a date that a bounded filter names and that is not in the future is never stray. Make candidates up to now, and give `Doubts` all of them.

Evidence: reproduced 3 of 3 times with E9_silent_after_a_pause.py. F17 has the second case too.

## The fix

Candidates now go up to tomorrow however old the table's newest date is. A date within 90 days of the present is never a stray, and a date that every site skipped inside a range is warned of. See [Waiting by default](../waiting-by-default.md).

## What it cost

A job that names a recent date of a table that is no longer loaded waits. More candidates are tried on each filter.

## The test

`TestNoPauseEndsTheWait` and `TestDoubts`, seen to fail without the fix.

## Attempts to break it

See [Waiting by default](../waiting-by-default.md#attempts-to-break-it), for the rule that these fixes share, and the random worlds of [J1](J1.md).
