# M380: A drain while another site is dark deletes the second copy of the ledger's newest records

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester who attacked [M310](M310.md) found it. Of three sites, b was down while a job finished at a and c, and c was then drained. Only a and b were to stay, so b's silent seat was removed, and then c's, which deleted its database.
When a lost its disk, the only ledger left was b's, from before its outage, and the finished job was not found. Seating counted the sites that stay, whether or not they had a member that served.

## The fix

If two sites or more stay, the last member of a site is not removed for a drain until two of them have a member that serves (`neededMembers` in `voter/seating.go`). The dark site keeps its vote meanwhile, so the loss of a needs no restore.
A drain also waited only for votes, so a node or a site could be removed while its learner was the second copy. It now waits for such a learner too (`ledgerNeeds` in `membership/obstacles.go`).

## What it cost

Such a drain does not end until the dark site is back or has been removed. It says so.

## The test

`TestALeavingSitesMemberStaysUntilTwoOtherSitesServe`, `TestNoLeavingMemberTakesTheSecondSitesCopyWithIt` and `TestADrainWaitsForTheSuccessorOfTheSecondSitesLearner`, which failed without the fix. The tester's run on real nodes was repeated, and the output was fetched.

## Attempts to break it

An independent tester drained one of three real sites while another was dead. The drain waited and said why, and `remove` was refused; it ended within seconds once the dead site came back, came back with an empty disk, or was removed by force.
In the first two cases the site with the vote then lost its disk, and a restore at the other gave both outputs back. In some runs of the third, later jobs hung as in [M373](M373.md); with that fix, none did on six clusters.
