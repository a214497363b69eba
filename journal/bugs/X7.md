# X7: A site whose nodes were all removed is forgotten at the next restart

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the operator's tools found it, at 571efa79. A site's machines were destroyed and removed one by one, and tonight's job waited for new ones. After another site's lead restarted, the job finished with 300 for 4,300. The doctor said "all up".

A node worked the sites out from the peers that it remembered, and the driver excused any other site. [I10](I10.md) had the same cause.

## The fix

Sites are records of the ledger. The mesh also saves them in `peers.json` and gossips them, so that a node knows them without a quorum. The driver excuses a site only if it has been removed. A ledger without such records takes its first ones from the tables. [who-belongs.md](../who-belongs.md) has the options.

## What it cost

A new kind of record in disk format 9. A site that an earlier release had forgotten, and that a table still names, is shown as dark after the upgrade until it is removed or has a node again.

## The test

`TestASiteWhoseNodesAreAllRemovedStaysKnown` in `internal/mesh`, `TestTheLedgerTellsOfASiteThatNoMeshRemembers` in `internal/serve/membership`, and `check/bugs/X7_*.py`.
