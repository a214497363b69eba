# Jobs that others wait for go first

**Conclusion.** A job's rank already put the longest chain first, but the slots' quotas go before rank, and none of them looked at chains. A job that others wait for now has the links' quota, two thirds of its user's slots, before all other large and brief jobs.
Its router no longer counts the queues that it overtakes. The first change takes the simulated warm night on 30 machines from 148 s to 132 and 134 s, and the second saves a further 3% of its time and a sixth of its bytes. **That is simulated, and has not run on separate machines.**

## The problem

In [the second pilot](warehouse-at-size.md#where-the-second-pilots-time-went), `stg_scans` had mapped at 42 s, but its groups were reduced from 56 to 131 s, among jobs that nothing waited for.
This was traced in the simulator, and not in the pilot's logs. It shows two causes. The first is the scheduler. During a long spell of large work, brief jobs have nine tenths of the slots, and the largest job has two thirds of them at any time.
Rank orders only what those leave. `stg_scans` is neither brief nor the largest, since copies spare it most of its bytes.

The simulator had not known of chains at all, so its predictions for `warehouse` were for a scheduler without them. It now ranks jobs as the drivers do.

## The options

    bench/model_day.py DIR && braid lab predict DIR --step 50ms --loads 1 --waits

Each cell is one run, and where there are two the second is with `--step 40ms`. Runs that should be alike differ by about 4% in time, and by a fifth in bytes. [The switches](chains-first-switches.patch) are kept.

| | The night, s | `stg_scans`; `stg_payments` end, s | Small jobs' median, s | GB on the links |
|---|---|---|---|---|
| No chain in the rank | 145 | 73; 104 | 6.2 | 5.9 |
| As it was | 148, 148 | 56; 59, and 61; 67 | 5.7, 5.1 | 6.7, 8.8 |
| The links' quota, but after the brief jobs' | 144 | 62; 47 | 6.1 | 9.9 |
| **The links' quota, before the brief jobs'** | **132, 134** | 56; 39, and 62; 36 | 6.3, 5.3 | 7.9, 8.0 |
| All slots, after small jobs | 131, 134 | 48; 41, and 54; 45 | 4.5, 4.6 | 9.6, 10.0 |
| The chosen one, and its router ignores the sites' queues | 139 (40 ms) | 54; 43 | 5.0 | 7.4 |
| That, and no group that reads slices leaves its home | 144 | 59; 31 | 5.9 | 5.8 |

The quota was chosen over all slots because it leaves a third to the user's other jobs, and sends less. The last row shows what the extra bytes buy: groups that leave a busy home relieve Chicago.

Drivers also missed some chains. A deferred job waits for an earlier one that writes what it reads, without naming it, as each day of a backfill does. Those waits now count too. Their gain was not measured.

## The router shunned a wait that the job did not have

A router takes groups away from a site whose queue is long, even from the site that has their slices. The head of a chain overtakes that queue, but it counted all of it. It then sent whole groups over slow links, and their second copies lost their twins.
That hardly shows while links are fast, so the same night was also played with every link at a fifth of its rate. These runs are at a later commit, whose tasks are cheaper. Each cell has `--step 100ms` and then `80ms`; the first at the pilot's rates was at 50 ms. [The switches](chains-first-router.patch) are kept.

| The queue that a job which others wait for counts | The night, s | GB | With slow links: the night, s | `stg_scans` ends, s | GB |
|---|---|---|---|---|---|
| All of it | 110, 111 | 10.3, 10.1 | 170, 155 | 95, 79 | 4.9, 4.8 |
| Its own work, and that of the jobs that go first | 103, 109 | 8.6, 10.0 | 169, 159 | 82, 62 | 4.8, 4.4 |
| **Only that of the jobs that go first** | 111, 103 | 8.1, 8.5 | 157, 158 | 51, 29 | 4.8, 4.3 |
| None | 107, 102 | 8.8, 8.0 | 163, 165 | 31, 37 | 4.4, 4.5 |

With none, the job would also stay behind a more urgent one. The night's own gain is within the noise, since `mart_wrong_amounts` then ends it, and no copy spares its bytes.
Exempting such a job from the largest job's tolls changed nothing (167 s against 170). Putting its parcels before other jobs' brief ones and verdicts was stopped after the simulation had run for three times as long as usual, and was not traced.

## What is left

In the first table's runs, Chicago's slots are busy for 106 to 110 s, and the mean slot for 90 s. So no order can gain more than another fifth; the rest needs less work for each row.
A chain counts jobs and not their seconds, so a long job that nothing waits for, such as `new_2_3`, now ends at 128 to 130 s, just before the chain.
