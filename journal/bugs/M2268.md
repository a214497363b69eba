# M2268: A replacement whose announcement is late wipes a load that raced it

Kind: lost data
Status: fixed

## How it showed, and its cause

[P3](P3.md) left this gap, and its developer then reproduced it on three nodes. A replacement begins without a quorum, so one node keeps its announcement. That node is down while another load of the partition is confirmed.
`refuseNewerRows` goes by the revision at which the announcement reached the ledger, takes the other load for an earlier one, and lets its rows go. `braid revert` has them for a day.

## The fix

The site gives a command the time with its id, and the command sends that with each offer. A load between the id's version and the announcement is a rival if it was committed after that time.
The id's version alone would be safe and need no clock. But it is 0 if no voter was in reach, so every replacement that began in an outage would be refused.

## What it cost

Within that gap only, the order rests on the clocks of one site's nodes. A load that is committed closer to the command's start than those clocks agree may be put on the wrong side of it.
A load whose commit was sent before the command began counts as earlier, even if an outage delays its confirmation.

## The test

The script in `check/bugs`, which failed without the fix, and `TestAReplacementThatIsAnnouncedLateSparesOnlyNewerRows` in `internal/ledger`.
