# A job's history

**The problem.** A model that tried braid as a user held a job for 15 s behind a dark site. Afterwards `braid status` said only "finished in 20.1s". A job
that failed lost its stages too, since only the publishing write stored a status.

**The design.** The shell that drives a job notes what it waits for, and the write that ends the job carries the notes. So a job that finishes or fails
makes no further write, and the short way is as short as it was. Only a cancelled or replaced attempt makes one, in the background, and it made that one for its traffic
already if it had sent anything. The deciders gained only read-only reports.

| Choice | Taken | Not taken, and why |
|---|---|---|
| Where | In the job's record | The stored status: failed jobs have none, and a query over 30 nights would read a blob for each job |
| What | A kind, a site, and a table or job | The sentence that `status` prints: it names partitions, which may be restricted values, and changes every second |
| How many | One entry for each cause, with its first moment, its last and its sum | One for each interval: a large job's slowest link changes often, so that has no bound |
| CPU time | Tasks report it to their lead, which adds it to reports that are going anyway | A report of its own would wake drivers, and change the simulator's runs. The price is that tasks which end after a site's last report are missed |
| A lost driver | Its successor records a wait of cause `unknown` | Saving notes as they grow: a write for each waiting job, of which there may be 10,000 |
| SQL | Tables in `information_schema`, filled from the API as the caller | Real tables: they would need a write for each job, and grants by row |

Only the first column of choices was built. The others were rejected by argument, and have no measurements.

**Size.** A job of one stage adds under 50 bytes to its record, and one of 300 stages and 300 causes under 2.1 kB (`TestAHistoryStaysSmallAndKeepsWhatTookLongest`).

**A wrong guess.** At first a driver that had been taken over wrote its notes when it came back. But such a driver was usually cut off, and from where it stood
every other site was dark. Its notes would have blamed the wrong sites, so they are dropped.

**One child process answers all users' catalog queries.** So it empties the history's tables before the next query, whoever asks.
