# A site's log against the ledger

A table's truth lies in the ledger and in each site's log, and either can go back in time without the other. Nothing compared the two.
Nine finds came from that: [M5008](bugs/M5008.md), [M5400](bugs/M5400.md), [M5401](bugs/M5401.md), [M5402](bugs/M5402.md), [M5404](bugs/M5404.md), [M5407](bugs/M5407.md), [M5409](bugs/M5409.md), [M7400](bugs/M7400.md) and [M7405](bugs/M7405.md).

## The log goes back

| Option | Why, or why not |
|---|---|
| Compare the log's revision with the grant's position, as both finders proposed | It is kept, but is not enough. A site that is cut off goes by its own old copy of the ledger, and a few loads take its log past the position |
| Raft's term in the grant | A log that is put back uses the same terms again |
| A nonce in the log before each publication | It is exact, but costs a write each time, and a list of the nonces of publications that may have failed |
| **Timelines.** Each start of a voter writes a random id to the log, and a publication copies the newest to the grant | One write for each start. The proof is a lookup in a list that each node keeps, so it makes no request in the steady state |

Only voters begin timelines. If all 400 nodes of a site did, one restart would push out the 256 that the log keeps.

A log that fails the proof has its voters count themselves as lost, and the usual succession begins a new epoch. So there is no second way to recover.

No proof can find a snapshot from after the site's last publication. The loads that it lacks have left no trace anywhere. That is [M2306](bugs/M2306.md), and the manual's step covers it.

## The ledger goes back

| Option | Why, or why not |
|---|---|
| Owe all partitions of every table that has been loaded since the backup | Every restore would hold every job, even on last year's rows, and would need `braid forgo` for each table at each site |
| Keep the loads in the log for as long as a backup lasts | 200,000 loads a day at a busy site, which every loading node mirrors |
| Judge each unpublished load again against the restored table | It needs lists of files from other nodes while the log serves nobody, and does nothing for loads that have been trimmed |
| **A receipt for each load,** in the commit's own write | About 200 bytes for a load of one file, and no node mirrors them. Loading the files again pays the debt |

A table keeps 4,096 receipts, for 16 days. Older ones are summed up as the last position of each partition, and only `braid forgo` ends a debt that comes from those.

## What the model found

`TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed` plays 50 random steps on real logs, in about a quarter of a second for each seed. The first design passed all the finders' scripts, and failed 2 seeds of 250:

- It kept a list of the stretches of the log that each restore had skipped, so as to keep loads across several restores. Loads that it kept then hid an earlier one that an earlier restore had forgotten.
  Now one position stands for the list, and a table from before it keeps no load. That is simpler too.
- A ledger that was itself restored before it was saved may lack loads at any position. Its published debts now say which.

A tester then found what the model lacked: loads with `--append` and `--replace` ([M7552](bugs/M7552.md), [M7553](bugs/M7553.md)), files that a drop has deleted ([M7550](bugs/M7550.md)), and a log whose voters have never restarted ([M7555](bugs/M7555.md)).
The model still has no folds, replacements or deletions of files.
