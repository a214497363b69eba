# A drain's moves share writes

## The problem

A review drained a site that was 240 ms from the others. One table of 100 tiny loads took 120 s, so ninety days of five-minute batches would take nine hours.
A goroutine dump had 60 of 64 moves waiting for one of four turns to write. Each load took two writes. The first came from the draining site, which has
no member of the ledger, so each read before it crossed a link too. And each commit made the table's other writes start again.

## The options

| Option | Verdict |
|---|---|
| The heir pulls 500 loads as one unit, as the review proposed | Not built. One lost split would hold up 499 sound loads, and the retries that keep copies through an outage would have to be written again. |
| More turns to write | Not built. The writes of one table guard its version, so they go one at a time in any case. |
| Each load moves by itself, and the heir's lead groups the writes | Chosen. |

## The decision

The draining site asks the heir to open each load. The heir runs one batch at a time for each table, of whatever has come meanwhile, up to 128. There is no timer,
so a lone load waits for nothing. Commits are grouped in the same way. Up to 512 tiny loads are under way, where 64 were; the limits for large ones are unchanged.

- A load's old record is ended by the write that commits its new one, so every version of the table has each row once.
- Each load gets its own answer. One that was dropped or given up is refused alone. A second move of the same load waits for the next write, which refuses it.
- Copies are read back once the batch has its turn. A load of over 16 MB is a batch by itself, so that nobody waits for hours while it is read.
- A write ends at 128 KB of new records, because jobs' writes wait behind it on a slow link. Wide tables therefore get fewer loads into a write. That limit is a guess, and was not tuned.

`TestManyMovesShareAWriteAndEveryVersionHasEachRowOnce` counts the writes: 200 loads take one to begin and at most four to commit, where they took 400.

## What it costs

If the draining site's lead dies, up to 512 open loads are left at the heir, which gives them up after a minute, with one write each.

## Measured

`bench/cliffs/drain.py`, with four sites of one node on three cores. Each figure is from one run, and every run checked the count and the sum of the rows after the site's removal.

| Run | Seconds |
|---|---|
| 600 loads; only the drained site is far, as in the review; cores shared with a full test suite | 15.5 |
| 1,000 loads, all sites far; the heir is killed, the drained site is cut off and then killed, with a query after each; cores shared likewise | 97 |
| 5,000 loads, all sites far; the machine's load average was over 100 | **147** |

That is 34 loads a second, and misses the target of 120 s. The nodes used 175 CPU seconds, or 35 ms a load, and the links carried 216 MB.
Three idle cores would give that much in a minute, so the shared cores may be the cause. No run on an idle machine has shown it.
