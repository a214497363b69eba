# M193: A job fails as too large for a site's disks while one of its nodes is down

Kind: broken promise
Status: fixed

## How it showed, and its cause

In seed 4000051977 of the simulator at `-margin 1.25`, a job that needs 8 MB at a site with room for 23 MB failed as having room for 7 MB, ten seconds after one of four nodes was killed. The guide says that it waits.
The lead works out the most room that the site could ever have by supposing that absent nodes are like the others. But repair had copied the dead node's files to the others, so those files were counted twice.

## The fix

Absent nodes count as empty (`survey` in `lead/schedule/admission.go`). A job that may fit once they are back then waits for them, as the guide says.

## What it cost

While a node is down, a job that is a little too large waits for the node, and fails only when that is back or removed.

## The test

`TestAJobIsNotTooLargeForTheRoomThatRepairTookWhileANodeIsDown` failed without the fix, and also checks that a job which could never fit still fails. The seed passes.

## Attempts to break it

With the real lead and three scripted nodes, of which one was away, a job that fits waited and one that can never fit failed. But when the node returned, its files counted twice again and the sound job failed: [M301](M301.md), now fixed.
