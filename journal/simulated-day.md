# Simulating the day before the night

**Conclusion.** With copies, `warehouse` at 60 TB is predicted to take 36 minutes on the median seed, and not ten. Its links' bound alone is 8 to 44 minutes, and its tasks need 8 minutes of all cores.
[The last section](#from-a-recording-on-separate-machines) has those runs. The ones before it are from an earlier and much smaller recording, which gave 100 minutes or more.

## How it is played

`sim/day.go` asks package `waves` what to copy, and real jobs with the real deciders make the slices and choose their homes. `TestDays` does that with toy rows under the storms of the other trials,
while loads come and are replaced, and checks every slice and every reader against a run at one site.

For a prediction, `bench/model_day.py` takes a real run of `warehouse`. Each job keeps its recorded plan and series. It begins when the jobs that it reads have been published, and reads their parts where the simulation put them.

| Question | Chosen | Rejected |
|---|---|---|
| How much of the day? | The last few loads. Earlier ones are put where the first of those went, and an hour ends once its load is copied | All 24 hours. Four simulated minutes of one hour's copying took 50 CPU seconds at full size |
| How large? | A twentieth of the data, the nodes and the links' rates, which should keep the times | The full size, for the same reason. So nothing here shows that a lead or a driver keeps up with it |
| What grows? | Pieces and parts of over a thousandth of a day's bytes, unless they are broadcast | Two recordings, whose plans would differ |
| The gateways | No link carries over 1,100 Mbps, as one gateway did. `--gateway-mbps` raises that for several | |

## Against a real run

The recording is seed 240968 in the small form at scale 0.5, with 39 jobs, on four crowded cores. It is predicted from its own tasks, which flatters the simulator. No run of the full form has been compared.

| From the last seal | Real | Simulated |
|---|---|---|
| The night, s | 47 | 38 |
| The jobs' MB | 25.6 | 25.6 |
| The same for seed 817330, with an earlier model, s; MB | 56; 41 | 35; 31 |

That other run's copies had fallen behind, and lacked a quarter of `readings`.

## At 60 TB

    bench/model_day.py DIR --seed N --shrink 20        # prints the bound
    braid lab predict DIR --step 1s --loads 1 --waits

These runs called `sim.Predict` from a small program with those settings. A day has 13.6 TB of splits, as the [reference night](reference-night.md) does, whose links and faults these are too.
A node dies at minute 35, and the largest site is dark from minute 60 to minute 90.

| Seed | The links' bound, min | An hour's copy, min | The night, min | All but the `MERGE` and its mart, min |
|---|---|---|---|---|
| 1 | 13 | 16 | over 175; stopped | |
| 2 | 9 | 12 | 100 | 48 |
| 3 | 22 | 25 | over 115; stopped | |
| 4 | 49 | 55 | over 160, with steps of 3 s; stopped | |
| 5 | 12 | 12 | 106 | 57 |

Three runs were stopped for lack of time. The two that ended sent 5.7 TB at night, with the copying that went on after its first hour, and each hour's copy sent 1.05 TB.

The bound is `bound.py`'s linear program. It counts the last load of each side that reads slices, and all of a side that does not. It counts nothing for the jobs that read other jobs' outputs, so it is far too low for this night.

## What stands in the way

- **CPU.** The tasks took 161 to 167 hours of 400 cores, or 25 minutes. Their costs for each byte come from tasks of under a few megabytes on crowded cores, and are probably too high.
- **One chain.** `stg_scans` ends after 44 to 54 minutes, and the `MERGE` then runs into the outage. The recording is from before [deletion vectors](../internal/README.md#how-sql-tables-are-stored), so its `MERGE` rewrites its table. Record a run again before trusting these figures.
- **Jobs that no copy serves** send all their bytes. Those that group by the second are taken to grow with the data, though they would not.
- **Open:** seed 1 sent almost nothing from minute 135 to 140 and from 170 to 175, while jobs were running. A paused node returns at minute 140, and a wiped one at 175. I did not trace whether the jobs wait for those nodes, nor whether the model or braid is at fault.

## From a recording on separate machines

`recorded/warehouse.xz` is now [the second pilot](warehouse-at-size.md#the-pilot): 66 jobs over 23 GB, with deletion vectors and tasks of real size. The commands are as above, with the simulator of 2b55dc21 for seeds 1 and 2, and of 0f11a006 for the others.
The gain over the table above comes from the product and from the better recording together, and was not taken apart.

| Seed | The links' bound, min | The night, min | Over the bound | On the links, TB |
|---|---|---|---|---|
| 1 | 11.7 | 36 | 3.1 | 3.1 |
| 2 | 8.1 | 30 | 3.7 | 2.7 |
| 3 | 19.5 | 54 | 2.7 | 3.5 |
| 4 | 44 | over 100; stopped | | |
| 5 | 13.3 | 25 | 1.9 | 2.6 |

The targets were ten minutes at the median, and twice the bound. **Only one seed's bound is under ten minutes,** so the night must send less, and not only send it better.
In seed 2 the last jobs are `gateways`, `mart_wrong_amounts` and `mart_undelivered`, which no copy served in the recording. `fct_journeys` ends after 16 minutes.
The simulator was 18% too hopeful for the recorded night itself.
