# M7555: A site's log that has never been restarted has no timeline, so a snapshot of it still swallows new loads.

Kind: lost data
Status: fixed

## Who found it

The tester of the fixes to logs and restores, at e57a74e6.

## How it showed

A snapshot that is put back while the site is cut off. This is what the fix of M5008 is for: "A log that fails [the proof] confirms nothing until it has a new epoch", and no confirmed load is lost.

Site b has run since it joined. Its machine is put back from a snapshot that was taken while it ran, and starts without reach of the other sites. It confirms 15 loads. When the others are back, jobs finish with 9 of them and no warning, for good. If the node had been restarted once before the snapshot, jobs wait. As in the case that timelines were made for, the operator has not deleted `<data>/ledger` and `<data>/site-log`, which docs/maintenance.md asks for.

## The cause

`StartSiteLog` sets `resumed` only if the node starts with a seat, and `Preparation.Run` begins a timeline only if `whole.renewed`. So a new log has none, and its publications write `Timeline: 0`. `timelines.continues` in `internal/ledger/sitelog/timeline.go` takes that for a grant from before disk format 16, and goes by the position alone.

## The fix

A new log now begins a timeline too. The model had begun one at every start, even the first, and so had missed this.

It costs nothing.

## The test

`TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed` in internal/ledger, and `check/bugs/M7555_log_that_has_never_restarted_has_no_timeline.py`.
