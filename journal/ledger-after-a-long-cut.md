# The ledger after a long cut

**A cause has since been found and fixed: [M7152](bugs/M7152.md).** This is the account from before that. After a site of three nodes has been cut off for 400 s or more, its calls to the ledger that need consensus time out for a minute or more after its return.
Its loads go on, and jobs that are submitted elsewhere end with the right rows. The site cannot publish its loads meanwhile. c29452b6 does this too.

## How it showed

[The dark site's benchmark](ingest-reads.md) did not publish in the 70 s after a cut of 720 s. That looked like a result of [the limits on handshakes](handshake-storm.md), which were new. The guess was wrong.

## Reproducing it

No loads are needed. Start three sites that are 200 ms apart, with one node each at a and b, and three at c. Give `braid lab event` the line `cut: c, for: 400s`. When the cut has ended, repeat `braid policy --patience 10s` at c.

| Commit | Cut, s | Seconds from the return to the first answer |
|---|---|---|
| 56127c33 | 100; 120; 200 | 5 each, of which 3 were the script's wait |
| 56127c33 | 400 | 64; 59 |
| 56127c33, with 100 shippers | 720 | None in the 70 s that were watched |
| b546d408 | 400 | 63 |
| c29452b6 | 400 | 59 |

How long it lasts after half an hour is not known. One such run, on a build of the same day, published within seconds.

## What the logs show

The ledger has a voter at c/0, and adds a second member at c/2, which is never promoted. About ten seconds into the cut, all three nodes of c move to that member, and they stay with it.
A learner never campaigns, so it probably goes on naming its old leader, and `good` in `voter/finder.go` then takes it for sound. After the return it answers with "etcdserver: request timed out". The nodes also moved to it in the cut of 100 s, which did no harm.

## What to try

- Do not take a learner's word that it has a leader. Leave a member whose calls time out.
- Find what the learner waits for. The two limits of five minutes in `forPeers` lie between the cuts that pass and those that fail.

Another wrong guess was TCP's retransmission backoff on a connection that outlives the cut, which fitted the rows at 100, 200 and 400 s. It predicted a wait of 85 s after a cut of 120 s, and there was none.
