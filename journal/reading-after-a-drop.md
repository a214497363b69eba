# Reading an output after its drop

**Problem.** About once in 25 runs, [the independent check](independent-check.md) downloaded an output whose drop had been
acknowledged. The reader's node had heard nothing from the ledger's leader for 2.5 s, and took its nearest voter's word. That was on
purpose, so that output outlives a site that has the majority. For two rounds we documented it and left the check failing.

**The wrong guess** was that the promise needs it everywhere. With three sites or more, no site has the majority, so the loss of one
never takes the ledger away. There the fallback bought only a faster read during an election, and a read at a site that is cut off.

| Option | For | Against |
|---|---|---|
| Keep it, and document it | Reads never wait | Someone who drops an output for a reason cannot know when it is gone. The check cannot tell this from a lost drop |
| Fall back later, say after 30 s | One constant | Rarer, and so harder to find, but as wrong |
| A drop waits for every voter | Reads never wait | One dark site stops every drop |
| **Confirm each read, unless the reader says otherwise or there are under three sites** | A fault costs time, and never a wrong answer | A site that is cut off must ask for its own output with a flag |

None was timed: a read on a healthy cluster went by the leader before, and does now. `braid get` names `--unconfirmed` when it gives up. That flag also
reads by name, which the old fallback could not. A job's *status* still falls back, as finished is final.

Reading without the majority had no test at all. Now there is one for two sites, and one that cuts a holder off, drops the output elsewhere,
and asks the holder for it both ways. The second fails on the old rule.
