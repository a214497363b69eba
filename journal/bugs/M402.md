# M402: An attached file that moves out of the way of listing after listing looks deleted

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M400](M400.md) found it by reading that fix. In a store, an object that is moved from a later page to an earlier one during each of two listings in a row is in neither, and the job answers without its rows.
In a folder it takes a move behind the walk in each of ten walks in a row, and twice that for a file that a job has read before.

## What was tried, and why no fix seemed possible

M400 made a folder's listing exact whenever its directories rest for the length of one walk. A store has nothing like a directory's change time. If the object is always elsewhere when a page is asked for,
every answer is just what it would be had the object been deleted, however many listings are made. To wait then would hold jobs after every deletion.
A folder does show that its directories have changed, but so it does when files arrive or a lock file comes and goes. To wait for those to end would hold every job on a folder that is written all night.

A seal or a `_SUCCESS` file does tell: a job waits for such a partition once it has lost a file with none in its place.

## The fix

The argument above assumed that a deletion must not hold jobs. By [the rule for attached rows](../attached-rows.md) it does, until a listing finds the bytes again.
A new object that no listing has ever shown is the same as one that is not written yet. That half has no possible fix, and [attaching.md](../../docs/attaching.md#the-writers-part) states it as the writer's part.

## The test

`TestAnObjectThatListingsMissHoldsJobsUntilOneFindsIt` in `internal/run/attach`.
