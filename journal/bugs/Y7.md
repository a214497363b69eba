# Y7: Hours east of UTC are not awaited

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 4 and 6a ("each date that passes, even one that no site has yet, up to tomorrow"). A table is named in Osaka's hours. A job asks for the twelve hours that have just ended there,
and the last is not loaded. It finishes with eleven, and no warning, also with `--time-zone`. Named in UTC it waits, and so does a filter on that hour alone.
Cause: `needOf` in `internal/await/late.go` keeps a missing hour of the newest day only if `isUsualHour`, which wants it over by UTC's clock.
Fix: loaded periods that lie in UTC's future show the table's clock, so shift by that; or need every usual hour that a bounded filter names.

## What has been done

No fix has been tried yet. `check/bugs/Y7_hours_east_of_utc_are_not_awaited.py` still shows it with DuckDB 2.0.1, and is expected to fail.
