# M7451: A link's first rate can be far too high, and second copies then cross unpacked

Kind: other promise
Status: fixed

## Who found it

`TestAStagingTableIsMadeAtTheHomesOfItsInput` failed 4 times in 60. Its links were then [slowed](../changed-tests/staging-links.md), which the review of the changed tests listed as a test made easier.

## How it showed

After one short transfer, a link of 2.5 MB/s was taken for up to 4.4, and earlier for up to 6.2. Parts are packed only below 3.6 MB/s for each slot, so a job sent 1.15 MB where a quarter of that would do.

## The cause

On a near link, the pacer measures over about 15 ms. A shaper lets 10 ms' worth through at once, and a late reader takes several batches together. A long transfer corrects that in a moment, but a short one leaves it standing.

## The fix

Jobs are told no higher a rate than the link has kept up for 100 ms. A probe goes on until that much has crossed. If under half of the rate has been shown so, it is given as a lower bound, which has the lead probe the link.
Pacing still goes by the short samples.

| Option | Why not |
|---|---|
| Longer samples for pacing too | The first ramp would overshoot for longer, and queue the ledger's messages |
| Trust no rate before a fixed number of bytes | That is seconds on a slow link and less than a burst on a fast one |
| Always pack on a link that has carried little | Placement would still have the wrong rate |

## What it cost

A probe of a near link may send filler for up to 100 ms longer. After a short transfer a rate may be too low where it was too high: in the runs below, the fastest link was mostly taken for 1.1 to 2.6 MB/s, and once each for 0.7 and 3.0. Links with a round trip of 300 ms or more had such samples already.

## The tests

`TestAShapersBurstIsNotTakenForTheRate` in `run/wan` failed in 7 of its 12 worlds without the fix.
`TestAStagingTableIsMadeAtTheHomesOfItsInput` has links of 20 Mbps again. On three crowded cores it failed 4 times in 16 without the fix, and never in 42 with it.
