# Reading an output after its drop

**Problem.** About once in 25 runs, [the independent check](independent-check.md) downloaded an output whose drop had been
acknowledged. The reader's node had heard nothing from the ledger's leader for 2.5 s, and took its nearest voter's word. That was on
purpose, so that output outlives a site that has the majority. For two rounds we documented it and left the check failing.

**The wrong guess** was that the promise needs it everywhere. With three sites or more, no site has the majority, so the loss of one
never takes the ledger away. There the fallback bought only a faster read during an election, and a read at a site that is cut off.

| Option | For | Against |
|---|---|---|
| Keep it, and document it | Reads never wait | Any election may serve what was dropped, silently. The check cannot tell this from a lost drop |
| A drop waits for every voter | Reads never wait, and are never stale | One dark site fails every drop |
| Confirm each read, unless the reader waives it or there are under three sites (`a278677`) | Never stale | After two sites' loss, a plain `get` fails though the output is there |
| **The same, but after 50 s an id is read unconfirmed, with a warning** | Elections and short cuts cost only time, and output is never out of reach | A site that is cut off for longer still serves it |

**A second wrong guess:** that nothing needed to read without the majority. `keep`'s `TestAnOutputOutlivesBothItsFirstSites` does, and failed on `a278677`. The test is
right, and is unchanged. A lone site cannot tell whether the others are dead or only cut off, so no design passes both it and the check under an outage of any
length, unless drops wait for all. An unread night is worse than a late drop, so the read wins in the end, but only after a long wait, and it says so.

A *name* never falls back, since it might give last night's rows: that would be a wrong answer. `braid get --unconfirmed` reads either at once. A job's *status*
falls back as before, as finished is final. No option was timed: on a healthy cluster a read went by the leader before, and does now.

Two tests are new: one for two sites, and one that cuts a holder off, drops the output elsewhere, and asks the holder for it. The second fails on the old rule.
The check's clients give up after 4 s and try again, so they never reach the fallback; only `keep`'s test does.

**Since then** the fallback has been taken out, with two sites too: see [B10](bugs/B10.md).
