# M2268: A replacement whose announcement is late wipes a load that raced it

Kind: lost data
Status: open

## How it showed, and its cause

[P3](P3.md) left this gap, and its developer then reproduced it on three nodes. A replacement begins without a quorum, so one node keeps its announcement. That node is down while another load of the partition is confirmed.
`refuseNewerRows` goes by the revision at which the announcement reached the ledger, takes the other load for an earlier one, and lets its rows go. `braid revert` has them for a day.

## The proposed fix

The version in the command's id would be safe, but it is 0 if no voter was in reach, and would then refuse sound replacements. Let the command carry the time at which its site gave it the id, and compare that with `Load.Committed`.

## The test

`check/bugs` has the script.
