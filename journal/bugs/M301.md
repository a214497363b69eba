# M301: A job that waited for a node fails as too large when the node returns

Kind: broken promise
Status: fixed

## How it showed, and its cause

It is what [M193](M193.md) left. Repair copies the files of a node that stays away, so when the node returns they take their space twice until the surplus copies are deleted. That is throttled while a job runs.
The site no longer counted as impaired, so the job that had waited for the node was judged at once. With the real lead and scripted nodes, a job that maps 1,000 MB at a site with room for 1,500 MB was told that it was too large.

## The fix

While the lead knows of surplus copies, or has not yet counted the files of a node that has joined, a job that does not fit waits, as it does while a node is down (`MayHaveSurplus` in `replica/trim.go`, used in `lead/schedule/admission.go`).

## What it cost

After a node's return or a change of lead, a job that really is too large fails later, once the files have been counted and the surplus has gone. Meanwhile its status says that the disks are full or their nodes are down.
Copies of outputs that are surplus between sites, which the ledger gives up, still count until they are deleted.

## The test

`TestAJobThatWaitedForANodeAlsoWaitsForItsSurplusCopiesToGo` failed without the fix, and also checks that a job which could never fit still fails.

## Attempts to break it

Its author ran all of the simulator's tests with it, and the stories of a dark site and of a job that cannot fit in `TestSmallDisks`. A node's return has not been played on real processes.

An independent reader gave a new lead three scripted nodes that already had surplus copies, and a job at once or 3 s later. A job that fits never failed, and one that cannot was told so within 30 s.
Meanwhile the status of both went three times from blocked to not blocked. That is a true report: each few deletions make room for another map, the job runs it, and is then blocked again.
`TestAJobThatWaitsForSurplusCopiesIsUnblockedOnlyToWork` checks that it has mapped something between any two such spells. The reader also saw that a surplus copy which can never be deleted kept a job waiting: [M411](M411.md), now fixed.
