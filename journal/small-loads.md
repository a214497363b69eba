# Small loads

## The problem

A night's clock runs from the arrival of its last load, and 35 small loads come at once every hour. With seven sites 200 ms apart, a load of
10,000 rows took 3.19 s (`bench/loads.py hourly --rtt 200`). It waited for seven rounds of consensus, each two round trips from a site that does not lead the ledger.

| Round | Before | After |
|---|---|---|
| Announce the command | a write | the same |
| Say what the search found | a write | the same write, but nobody waits for it before the commit |
| Read the table, to begin | by the leader | from the nearest voter, if that shows the announcement |
| Begin | a write | the same |
| Read the table, to commit | by the leader | from the nearest voter, if that shows the open load and it only adds rows |
| Commit | a write | the same |
| Announce the success | a write | part of the commit, if there is nothing to pay |

## Why the rules for debts are as strong

- A voter that shows the command's own write shows the table as it was at some moment of the command. The writes never guarded what was read, so the commit already had to
  check for all that came since. Only "nothing to load" is followed by no such write, and the leader still confirms that.
- The notice of the search is sent when it always was, and the ledger takes notices in any order. The loader still waits for it before the offer if it may free some partition.
  So a load of a table's top folder, or of several partitions, waits for four rounds.
- A commit ends its command only if the site has no debt to the table, no other open load of it, and no notice in its outbox. The notice of success would then have done nothing else.
  That notice is still sent, and is answered from the nearest voter.

## What each change gave

- The three changes to the ledger's rounds took the load from 3.19 to 1.54 s at 200 ms, in one run each. I did not time them one by one.
- The loader starts its kernel child while the announcement crosses the links. A node asks DuckDB how a type is spelled only if it is unusual, since an idle node had to start a child for that.
  Neither was timed by itself.
- A child starts without collecting garbage. Twenty starts of the program took 0.72 CPU seconds in place of 1.02.
- Queries about footers and folders are bound once, where most were prepared twice and bound again to run. The first preparations alone were 18 of a small file's 115 ms of SQL.

All together, with [parsing once](parsing-once.md), on three cores of a crowded machine, over links of 30 to 250 ms. Old and new ran in turns, with seeds 81, 82 and 83.
The ledger's leader is not the same from run to run. The old program is that of the day's start, so the nodes' figures include the day's other changes.

| One load of 10,000 rows of Parquet | Before | After |
|---|---|---|
| Alone: median, s | 2.84, 2.40, 1.60 | 1.40, 0.81, 0.70 |
| 35 at once: the longest, s | 10.8, 10.2, 11.6 | 8.4, 7.8, 5.9 |
| 35 at once: the loader's CPU, ms | 381, 353, 411 | 371, 325, 262 |
| 35 at once: all nodes' CPU, ms | 282, 278, 317 | 200, 167, 114 |
| 35 at once: kB on all links | 26, 30, 27 | 18, 21, 21 |

The 35 are bound by the three cores here. The loader's CPU has hardly moved, which is a miss. About 110 ms of it are the starts of two processes and of DuckDB,
and most of the rest is some fifteen statements of 1 to 15 ms each.

## What was not built

- **Leaving out the notice of the search** for a small load would save a write. But a killed command would then owe a folder and not its files, and a repeat would pay that even if a file had gone.
- **Searching before the announcement is answered** would save a round. It breaks rule 1, and the local read depends on that answer too.
- **Converting in the loader's own process** would save a start. A file that crashes DuckDB would then kill the command before it could say which files it owes.
