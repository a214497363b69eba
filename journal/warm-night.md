# A shorter chain in the warm night

With copies in place, the night of `warehouse` is one chain of jobs: `stg_scans`, `fct_journeys`, a `MERGE` and `mart_undelivered`. Cores are 74% idle and links 81% ([the profile](warehouse-where-the-time-goes.md)).
So the chain was traced in the nodes' debug logs, and each wait was removed by a rule that knows nothing of this workload.

All figures are from single runs of the small form on four shared cores, where a task's wall time was about seven times its CPU time. Trust the bytes and the counts of rounds more than the seconds.
Most runs had one node a site and no faults, so that the cores could keep up. Every answer was right.

## What was changed

| The wait | Its cause | The rule | Before | After |
|---|---|---|---|---|
| `stg_payments` ignored its copy | Outputs and Iceberg tables have no distinct counts, and their keys were taken for unique. A join with a table of seven rows was guessed at seven rows | An uncounted key that is joined to a smaller table's is a foreign key | 4.1 MB | 0.1 to 0.3 MB |
| An incremental model ignored its copy | Its stage was planned before the value of `max(day)` had come, so the copy seemed to hold little of what it read | A stage is planned with the values that it has waited for | 1.7 MB | 0.1 MB |
| A piece of five bytes took 7.1 s | A link sent strictly by rank, and another job's second copy of 0.8 MB was ahead | A job with at most 250 ms of a link queued goes first on it | 3 to 10 s | Not measured by itself |
| The head of the chain queued behind leaves | Rank went by the work left | The longer chain of waiting jobs goes first, after priority, deadline and jobs of a moment | Not measured by itself | |
| The first pins of attached tables | Seven sites recorded their listings in turn, after the last seal | `braid seal` lists the table, as a job would | 5.9 to 8.8 s | 1.6 s |
| From the seal to the first job | Up to nine rounds of consensus to find which tables a folder reads | One read | 3.0 to 3.3 s | 1.0 s |
| From a job's end to the next one's start | Six rounds of consensus to bind and pin | One write, whose guards are what was read | 1.6 to 2.2 s | 0.35 s |
| The same, for a job that is not a statement | It waited for the watcher's next round | The predecessor's end wakes it | 0.25 s on average, by reading | |
| From the last copy to publishing | Parts were counted only then | They are counted once they are reduced | Up to 2.3 s | Beside the second copy |
| A stage that sends almost nothing | Groups were committed a few at a time, and empty pieces took relays | They are committed with the layout, and go straight | Not measured by itself | |
| A second copy of 163 kB took 5.6 s | It was packed against slices, so only the twin could use it, and that link had fallen | A third site passes it on, if two hops are quicker | 5.6 s | 3.4 s, by that night's rates |
| A job asked for a listing again half a second late | The site answers after a second, and the job then slept | The look counts towards the sleep | 0.5 s, by reading | |
| The ledger stalled as the night began | A link fell while it was idle, and a probe sent one window at its old rate | A link that has not been measured for 25 s is probed from an eighth of its rate | A queue of 4.6 s | 0.4 s |

The relay has not shortened a measured night: the one run that had it never needed it. Forced on five real sites, it took a job whose twin was behind 0.3 Mbps from 3.5 s to 2.2 s.
It does not help if the link has fallen unnoticed, since the whole file is then in flight at once.

The last row is from the pacer's model, with a fall to a twelfth and a round trip of 200 ms. At 600 ms it is 13.5 s and 0.9 s. In a run with default settings such probes held up the ledger for 5 to 10 s.

The second to seventh rows together took seed 275031 from 59.2 s and 33.6 MB to 37.4 s and 25.9 MB. `stg_scans` ended at 20.5 s, not 32.0, and `fct_journeys` at 23.9, not 37.6. The last seal itself took 8 s of each night.

With deletion vectors for the `MERGE`, and a site's lead killed 4 s into the night, seed 58976 took 41.2 s and 39.5 s in two runs. The second had the relay, and both sent 22 MB.
That is far from the aim of 20 s. The loads and seals take 9 s, the first pin 3 to 7 s, and each step of the chain 2 to 9 s, mostly on one slow link or waiting for a core.

## Wrong guesses

- **The stopped sends seem to be no waste.** In the few that were read, the driver had heard from the receiver before the sender had its acknowledgement, and cancelled a send that was over.
- **Orders and headers have little left to give.** The streams between leads are compressed already, and carry about 0.3 MB a link in a night. Probes' filler is larger: about 10 of 44 MB in the small form.

## Not built

| Option | What it might save, by estimate | Why not |
|---|---|---|
| Begin a job on an input that is reduced but not published | The second copy and a write: 1.6 s a step, and the time to pack | A statement is bound to published tables and pinned in the ledger. It would need a second kind of pin, and a way to undo all that followed a redone input |
| Have both homes reduce from their slices, and compare hashes | 1.3 s a step. Of `stg_scans`'s 2.7 CPU seconds, packing is 0.87 and unpacking 0.74, against 1.06 for map, combine and reduce | It needs two reduces to write the same bytes, and a second path through the router. It is the next thing to try |
| Start tasks before the bind is written | One round | An attempt may be pinned again, and its tasks would have read other input |
| Begin parcels, and not only probes, with an eighth of the window on a link that has been idle | In the model, a queue of 0.9 s for 4.1 after a fall to a twelfth. Such a queue held 336 bytes of `stg_scans` for 5.7 s in one of three nights | It was tried and taken out. It costs 0.4 s on every idle link that has not fallen, at 8 Mbps and 200 ms |
| Let sites record listings of one table side by side | Up to 5 s. If sites list ahead just before their seals, each needs two turns, and one night's first pin took 6.7 s | A listing is compared with the other sites' files in its turn. One that only confirms what was listed ahead should need none |
