# M2563: One wrong clock has a dark site's outputs copied at once, or leaves them at one site for hours longer than the policy says

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

One of an output's two sites went dark. The other restarted with its clock six hours ahead, and copied the output within a minute, though `dark-site` was four hours. With a right clock it waited. It showed in every run.

The reverse was run once, with `dark-site` at 40 s. A node whose clock was six hours ahead recorded the absence, and its clock was then corrected. No copy was made, and `braid status` put it off for "5h59m7s". The control made its copy on time.
The wrong clock is that of `with_clock`.

## The promise

Promise 39b, and docs/failures.md: a copy is made "after `dark-site`", since "copying a large site's outputs can take days". docs/configuration.md says that periods shorter than days "use a monotonic timer".
A comment on `Absence` admits the fault, but the manual does not.

## The cause

`Absence.Since` is one keeper's `time.Now()`, and each keeper compares it with its own (storage/keep/sites.go).

## The fix

The tester proposed `Ledger.Now` for both. That is not enough: with one of three sites dark, two clocks disagree, and neither has most on its side.
So a keeper goes by the record's time only while the clocks that it can read agree. It also counts, on its monotonic clock, for how long it has seen the record, and that alone ends the wait too.
While clocks disagree, a new record gets the latest of their times. Once they agree, a time in the future is set back to the present.

## What it cost

While clocks disagree, a change of lead begins the hours again. While a site is dark, the other leads may compare clocks every five seconds.

## The test

`TestAWrongClockNeitherEndsNorProlongsTheWaitForADarkSite`, and `check/bugs/M2563_clock_ahead_ends_the_wait_for_a_dark_site.py`.
