# Choosing a site's lead without the ledger

**Problem.** A site that is cut off must go on mapping, so its lead cannot come from the ledger. A lead may be doubled without
harm (rule 7), but each change restarts the site's drivers, so changes should be rare and quick.

**Options.**

1. *A lease in the ledger.* A cut-off site would lose its lead. Not built.
2. *Gossip (memberlist), and the lowest live name leads.* A returning node would unseat a working lead, and it needs a second
   port and a second kind of key. Not built.
3. *Heartbeats to the lead, and ask around when they stop.* A node follows whoever says that it leads, and otherwise waits for
   any fitter node that answers. A lead asks the absent nodes in turn whether they follow another; of two leads, the one with
   fewer followers gives way. Chosen.

**Figures,** with one process a node (`go test ./internal/mesh -run - -bench 'Seven|Large' -benchtime 1x`), one run each. A
time is until every node of the site follows the new lead.

| | 5 nodes | 5, on two cores with 40 busy loops | 400 nodes | 400, on a busy machine |
|---|---|---|---|---|
| commit | b4c1592 | b4c1592 | b4c1592 | 86155c5 |
| lead killed | 0.11 s | 0.16 s | 0.43 s | 1.5 s |
| lead paused | 2.8 s | 2.9 s | 3.2 s | 4.5 s |
| the old lead wakes and gives way | 0.15 s | 0.12 s | 0.04 s | 0.19 s |
| changes of lead in 10 idle seconds | 0 | 0 | 0 | 0 |
| idle lead, share of a core | 1.0% | 0.3% | 7.5% | 8.4% |
| idle lead, memory (PSS) | 8 MB | 8 MB | 56 MB | 59 MB |

The busy machine had a load of about 90 on 32 cores. Silence is counted in a node's own beats and not by the clock, so a node
that was paused itself blames no one when it wakes.

**Wrong guess: that surviving busy loops meant surviving overload.** Busy loops do not starve a process that mostly sleeps.
Running five copies of the package's tests on one core did: a question that took over 0.5 s was dropped and asked again over a
new connection, so handshakes took all the time and no site settled.

| Five copies with the race detector, on one core | Result |
|---|---|
| drop late questions (ca48f87) | all five stopped at 150 s, with 7 to 10 tests failed in each |
| one question at a time to each node, run to its end; slow answers lengthen the wait; one handshake at a time to each remote node (86155c5) | all five passed, in 33 to 35 s |

**Wrong guess: that two leads always meet.** A fit node that could reach everyone but the lead made itself a second lead, and
stayed one. `TestANodeThatCannotReachItsLeadDoesNotRivalIt` showed it. Now an answer also says whether its sender has just heard
from its lead, and no node leads while another is content (ca48f87).

**That cure had a bug of its own.** A node that had once failed to reach its lead did not ask it again, so as not to wait for a dead one, and it did not lead either while
others were content. After a short cut it stayed out of its site for as long as that lead lived. `TestLeadsSettleAfterRandomFaults` drew it (seed 10997831836402007171, stuck in 9 of 12 replays).
Now a node asks any lead that another still hears (`dc701c9`). That seed then settled in 12 of 12 replays, and so did 48 others. The test above now heals its cut, and fails without the fix.

**Still open.** A node that is cut off from all of its site but not from the other sites leads itself, and the other sites hear
of both leads in turn until that ends.
