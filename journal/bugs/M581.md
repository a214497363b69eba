# M581: A job that starts again for a site's late load fails if that same site replaces pinned rows

Kind: broken promise (the job fails with a reason)
Status: open

## How it showed, and its cause

The engineer who fixed [M325](M325.md) found it as the remainder of that fix. A committed load does not say when its command began, nor which failed load it repeats. So any replacement or reload by a site that was late may be the load that the job should have waited for, and the job fails rather than miss it.

## The fix

None yet. A committed load would have to keep its command's beginning, and that of any failure which it makes good.

## The test

`check/bugs/testdata/internal/driver/bug_M581_test.go` is expected to fail.
