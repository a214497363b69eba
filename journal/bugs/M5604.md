# M5604: While a site is dark, the ledger is copied across the links over and over, and the site's vote never moves.

Kind: other promise
Status: open

## Who found it

The tester of a large site, at a97ca6ca.

## How it showed

Other promise. One ordinary fault: one of four sites is down or cut off. docs/ledger.md says "braid replaces a member that is silent", and "A site that is silent for a minute may lose its vote to another". docs/architecture.md makes it the second aim to "send the fewest bytes between sites".

The five voters were at a, b, c, d and d. For all seven minutes of a's cut, the ledger's leader added a learner at b, removed it 7 to 16 s later, and added the next: 36 in all, on four of b's nodes in turn, including its lead. It did the same during a's power cut.
The two snapshots that were logged had 182 and 72 MB. The ledger stayed at four live voters, so it could not have lost site d too. A ledger may hold 8 GiB, so on slow links this would take much of a link for the whole outage (inferred).

In the script, the links carry 22 to 27 times the ledger's contents in 100 s, against 0.1 times in 25 calm seconds. It repeated 2 times in 2.

## The cause

Two rules in `internal/ledger/voter/seating.go` disagree. `shortSites` does not count the dark site's member, finds four of five, and asks for a learner. `seating` calls `spread`, which keeps a place for the dark site's member and has room for only one other. So `nextStep` removes the learner as surplus once it serves.
By reading, it takes exactly four sites, and a dark one that has one vote.

## The fix

None yet. The finder proposed this. Add only a member that `seating` would keep, by one count for both. A test should run the steward to a fixed point for every number of sites and every dark one.

## The test

`check/bugs/M5604_ledger_is_copied_over_and_over_while_a_site_is_dark.py`.
