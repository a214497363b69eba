# B14: Simulator seed 5000004509 does not end in time

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/restart.md and independent-check.md. Promise 20 says that every job ends once the faults are over, for which the simulator allows four minutes.
The router moves an 89 MB broadcast off a faster link onto one of 360 kB/s, because it does not know how near its end the other transfer is. The job is right, and 16 s late.
That is slowness and no hang. Seeds 2000005131 and 1000108317, which the journal lists as late too, now pass. Have leads report the bytes left of a transfer under way, and move none that would end later.
Reproduced 2 of 2 times with go/internal/sim/bug_B14_test.go; the seed's story shifts with any change to the deciders.

## The fix

There were two causes. A driver heard only of whole files, so a transfer that was nearly through counted in full. A link's carrier now reports the bytes that it has sent of unfinished files (`order.Link.Begun`),
and the router subtracts them when it asks whether a hop is late and when it chooses a part's way (`job/route/review.go`, `spread.go`).

That alone left the seed late, since two jobs had to bring 89 MB each to a site whose links carry 1.1 MB a second. Both waited for one group that the matching had offered to that site.
A site is now given no groups to reduce while it will get the stage's broadcasts over 12 s later than another (`passOverLate` in `job/route/match.go`). The seed's last job ends at 260 s, where it ended at 490 s and the limit is 294 s.

## What it cost

Wire version 7. A site posts its bulletin again for each two seconds of a large file's progress. A site that waits for a large broadcast does not reduce meanwhile.

## The test

`TestNoGroupWaitsForABroadcastAtTheSiteThatGetsItLast` plays the seed, and failed without the fix and with its first half alone. The transcript `job/testdata/slowed-link-near-the-end` keeps a transfer that is nearly through, which its twin
`slowed-link` moves, and `TestOnlyUnfinishedParcelsCountAsBegun` checks the count.

## Attempts to break it

2,000 fresh seeds of the simulator were played with its draws changed, so that every job has two or more stages, four in five later stages read a broadcast, and rows are large. No job was late or wrong.
With `passOverLate` and [M190](M190.md) undone, none was either, and the jobs' mean time was the same within 0.1%, so the fix neither harms nor often helps. The test then fails. It was not tried on real processes.
