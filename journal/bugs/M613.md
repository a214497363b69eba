# M613: The wrong clocks of a cluster's first site outvote a second site that joins later

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An independent tester who attacked the fix of [M570](M570.md) found it on real processes. Site a's two nodes ran alone with clocks that were three hours behind, and site b then joined with right ones. At b, `now()` was three hours out, even though b had three nodes. In a run where it had two, a job there finished without an hour that a had yet to load.
The time at b was right if a's clocks went wrong only after b had joined, or if two sites joined.
That fix only kept one clock from being sure. In a cluster of one site, `CompareClock` in `keep/compare.go` asks the site's nodes, so two that agree are sure. When two sites then disagree, the time that a's lead has kept prevails.

## The fix

A verdict that one site reached alone stops being sure when another site joins. That alone would have left a wrong, and would have let a wrong b outvote a right a: each site counted its own nodes against just the other's lead.
So where the leads do not agree, and none has kept the time of most sites, each site in reach now gives the clocks of up to five more of its nodes, and all count the same ones.

**It still showed now and then.** Its reproduction failed in CI on a loaded machine, and again just after, though it had passed in the runs before: `now()` was three hours out at b in the seconds after the join, and right at a by the end.
No vote can mend that: while b has one node, the wrong clocks are the majority. So a join is refused if the machine's clock is over 30 s from the cluster's time (`checkClock` in `membership/join.go`), and the
operator is shown both. A node also kept its last reading for 5 s after a site had joined, and now reads again at once (`CheckClock` in `ledger/now.go`).
Clocks that go wrong after the join, or between a join and the node's first start, are outvoted only if they are fewer, as docs/operators.md says.

## What it cost

Nodes have a new call, `keep.SiteClocks`, and the wire version is 9. It is made only while the leads disagree or most are out of reach, and beside the calls to the asker's own neighbours.
If two sites differ and have equally many clocks counted, as two large ones do, no time has most on its side, and the rule of [M322](M322.md) applies: `now()` is the machine's, and jobs wait as the latest clock says.
Until now a first site with right clocks prevailed in that case, but so did one with wrong clocks.

## The test

`TestAJoinWithAnotherVersionOrClockIsRefused` in `internal/serve/membership`, and `TestTheClocksAreReadAgainAsSoonAsASiteJoins` in `internal/ledger`. The reproduction now demands the refusal, and that the join works once the clocks are right. It fails at 571efa79.

From the first fix: `TestAFirstSiteIsNoLongerSureOfTheTimeOnceAnotherJoins` and two new layouts of `TestJobsGoByTheTimeOfMostClocks` in `internal/storage/keep`, all seen to fail without the fix.
`check/bugs/M613_first_sites_wrong_clocks_outvote_a_later_site.py` now asks site a as well, and passed. So did the reproductions of M322 and H4.

## Attempts to break it

A tester who did not write the fix timed submissions at a site of four nodes with right clocks, while a second site joined and died at once, a node was paused, and another was restarted.
None was refused, and none was notably slower than without the fix. The reproduction passed. No other layout of wrong clocks was tried.
