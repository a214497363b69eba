# M7450: A cluster that is never idle waits up to an hour for a lost copy by key

Kind: other promise
Status: fixed

## Who found it

`TestACopySurvivesFaults` failed at 9978eb9e. It was then given a rest of 5 s, which the review of the changed tests listed as a test made easier.

## How it showed

A site that was a home of a copy was lost. While jobs followed each other with no pause of 2 s, the copy was not made again, and each of those jobs sent its rows anew.

## The cause

`Copying.Plan` in `decide/waves` had all work on a copy yield to users' jobs, for up to an hour. It could not tell a repair from new rows.

## The fix

The slicer remembers the units of each slice that has lost a home, until they are in a sound slice again. Those slices are dropped one at a time, and made again, although jobs run.
New rows still yield. So does a copy that only moves to another family's homes, since that is learned from the night's own jobs, and would slow them.

## What it cost

A night in which a home is lost shares its links with the repair, which has the lowest priority. The memory is the lead's, so after a change of lead the one slice that had just been dropped yields as new rows do.

## The tests

`TestOnlyALostSliceIsMadeAgainBesideUsersJobs` in `decide/waves`. `TestACopySurvivesFaults` no longer rests, and after its last fault it submits jobs without a pause until the copy is whole.
