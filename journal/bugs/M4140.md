# M4140: after a drop, jobs wait for a date that the site has loaded again

Kind: crash or hang
Status: fixed

## How it showed

In seed 84001 of the recorded check, four jobs waited for 94 to 142 s with "site lima has not loaded day=2012-01-01". No fault was in force for most of that, and lima loaded that date about every second.

## The cause

A job waits for a date of which a site has dropped rows, until the site loads it again. A busy site saves its loads up for a minute, unless one may change what a job waits for, and that rule did not know of drops.
So the wait lasted for up to a minute after the rows were back. The next drop published them, and began the next wait, so drops that came more often than each minute held the jobs for good.

## The fix

A load is published at once if it would settle one of its site's drops (`tabledb.NewAt`).

## The test

`TestABusySitePublishesAtOnceWhatMakesUpForADrop` in package `publish`.
