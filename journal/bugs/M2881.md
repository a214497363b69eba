# M2881: A lead that keeps panicking without any job holds up jobs, and they show no reason

Kind: crash or hang
Status: fixed

## How it showed, and its cause

It takes another bug, and none is known. [M234](M234.md) left it as a limit: such a lead tries again every second. Each new term answered the drivers before it panicked, so its site never counted as dark.
Drivers could go on placing work there, and a job whose tasks outlast a term was only late, so no deadline ended it.

## The fix

After a term that panics within five seconds and has no job, the next answers no driver until it has lasted ten (`closedFor` in `site/crashes.go`). While the panics last, the site is therefore dark.
Jobs that do not need it go on, and the others say what they wait for, and end as any wait does. No rule can make a lead work whose shared code panics.

## What it cost

Jobs that were brief enough to run between two panics now wait too. The site returns ten seconds after the panics end.

## The test

`TestALeadThatPanicsWithoutAnyJobAnswersNoDriverUntilThatEnds` in `internal/run/site`.
On three real sites, one lead was also made to panic 0.7 s into each term. A query of another site's rows answered, and one of that site's failed at its deadline of 8 s, since the site was dark.
Without the fix a brief query of its rows answered, and a long one with that deadline was still open after 25 s.
