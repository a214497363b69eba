# The short way of a small job

## The problem

Three quarters of a night's jobs are small, and a dbt project is a chain of them. On seven idle sites that are 200 ms apart, such a job took 2.55 s, or 12 round trips,
though its tasks need under 0.1 s. `braid sql` took 3.2 s, and so did `CREATE TABLE`. A review had counted 14 trips at 571efa79; provisional pins had changed that since.

A write takes two round trips from a site that does not lead the ledger, and so does a read by the leader. Several of those had crept in, since no test counted them.

## Each step's gain

Medians of the seven sites for `braid submit --wait`, from `bench/trips.py --seed 1`, one run each. *Step* reads a table that was made in SQL.

| | Rollup | Join with a small table | Step |
|---|---|---|---|
| Before | 2.55 s | 2.56 s | 2.34 s |
| Checks as guards of the two writes | 1.72 | 1.77 | 1.98 |
| And the layout with the feed, two reducers, and confirming unasked | 1.28 | 1.33 | 1.59 |
| And work beside the submitting write, which also pins outputs | 0.88 | 0.87 | 0.89 |

The three changes of the third row were built together, and were not timed apart. In the simulator they take a rollup from 4 round trips to 1.5.

`braid sql` then still read the output's record by the leader, and waited for its drop. A Postgres session also looked at the catalog by the leader before its first query, which left it at 1.4 s.

## The result

Each cell has the lowest and highest median of the queries that were run: rollup, top 20 and join, or some of them. All runs had four cores of a machine whose load was 30 to 150.

| | `submit` | `braid sql` | psql | `CREATE TABLE` | The same by psql |
|---|---|---|---|---|---|
| Before: seeds 1, 5281 and 9034 | 2.37 to 2.56 s | 3.21 to 3.43 | 3.40 to 3.81 | 3.12 to 3.44 | 3.85 to 3.97 |
| Seed 1, while it was being built | 0.87 to 0.88 | 0.97 to 0.99 | | 0.87 | |
| Seed 7712, alone on its cores | 0.92 to 0.96 | 1.03 to 1.05 | 1.00 to 1.14 | 0.97 to 0.99 | |
| Seeds 5281 and 9034, beside the old build's cluster | 0.95 to 1.11 | 1.11 to 1.33 | 1.02 to 1.25 | 0.96 to 1.22 | 1.34 to 1.53 |
| Seed 711353, beside builds and tests | 0.95 to 1.13 | 1.06 to 1.13 | 0.97 to 1.16 | 0.91 to 1.25 | 1.61 to 2.03 |

Four round trips are 0.8 s, so only 0.2 s is left of the target for all processing. `braid sql` and psql miss it narrowly.
We did not find out whether the later runs are slower than the first for the machine's load or for other changes in between.

## The design, and what else was weighed

**Guards.** The review's patch took the nearest member's word that a user has no cap. A cap that had just been set would then be missed. Here the read is a guard of the write, as is the claim of a name.
The patch also waited up to half a second, so that one read for delayed notices served all sites. A guard on the publishing write needs no read and no wait.
A name that a loaded table or a job has once had is still checked by the leader, since a retry can revive a job without touching any key of its name.

**No round for the layout.** Rule 4 lets a file count only if the layout names its runs, and no run is known before the maps have ended. Dropping runs for small stages would have changed the rule.
Instead each site fills in the runs that it expects, and makes truly labelled files. The driver names the runs as always, and passes over whatever bears others.

**Two reducers.** The second saves half a round trip, and sends every piece twice. So there is none while any large job has posted a load.
The first part is sent to the second site anyway. That costs what it always did, and means that two parts which differ, as with `random()`, need no case of their own.

**Confirming unasked.** A question proves that its answer is fresh. An answer without one could have lain in a buffer, so its age is counted from when the driver ordered the layout, by the driver's clock.
It counts only for the first manifest, and only for the very file that the site would be asked for.

**Work beside the write.** The attempt's name is drawn before the write. If a guard fails, the job is recorded under another, so the ledger calls the first one dead.
If the job is never recorded, the ledger says nothing, and rule 6 would keep the synced part for ever. We weighed syncing only after the record had come, which gives back the gain, and deleting by a timer, which breaks rule 6.
So each site asks the ledger to disown the attempt after 20 s, and the submitting write is guarded by that.

**Publishing from the leader's site** was not built. Merely passing the write there gains nothing, since the driver's confirmations and its record come at about the same time.
Three round trips need the second site to be the leader's, and to write the manifest itself on its own confirmation and the driver's. That puts rule 5 in two places. It would save 0.2 s, and is the next step.

## Wrong guesses

- We expected the join to take a round trip more than the rollup. It takes the same time. A table that is broadcast does take one more, in the simulator.
- We first meant sites to repeat their holdings when the runs were named. A lone site that reduces its own share would then lose a whole round trip. The driver keeps the early reports instead.
- The test of a whole job, with three sites at 600 ms, counted 5.3 round trips for jobs that came straight after one another. We blamed the links, which ask before they send a file that they have carried before.
  They no longer ask for up to 4 KiB, but that changed nothing there, and its own gain was not measured. The logs then showed that the submitting write took 2.0 s in place of 1.2, just after a job that had read all three sites.
  It did not after a job that had read a made table. **The cause is not known.** After a pause of three round trips the count is four, and the test makes that pause.
- With the simulator's usual rows, 500 seeds never had a rerun differ on the short way, since most stages were too large for it. Four of its five trials now have slight rows.

## The cost

- A small job is reported as waiting for up to two seconds, since a write to say otherwise would collide with the one that publishes.
- The driver's site keeps one copy of each small output, wherever its rows lay.
- A submission that is refused by its write may have run a small job for nothing. At first a synced part of it stayed if every site that had its orders also lost its lead within 20 s ([M1760](bugs/M1760.md)).
- `braid sql` exits before its output has been dropped. If the node dies just then, the output stays until it expires.
- A name is claimed only with its job, so a submission that fails no longer takes it.
- A `CREATE TABLE` that is a Postgres session's first statement still looks at the catalog first, for two more round trips. That look may refuse it, and a statement cannot be taken back.
