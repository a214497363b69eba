# The reference night, cold and as the third of three

[docs/scale.md](runs-at-scale.md) has the results, all **simulated**. They were played through a small main around `sim.Predict` that also took profiles,
with the deciders of `fb63f76d` and the changes below. A cold night takes 14 to 16 minutes of one core, in 9 GB.

## Why two seeds never ended

Before, one seed took 48 minutes and two ran out of 34 GiB ([predictor.md](predictor.md)). No run today showed a job that was stuck. The old runs were not repeated, so their cause is inferred.
The shares are of profiles of seed 1's first minutes, and no change was timed by itself.

| At fault | What | Done |
|---|---|---|
| The model | It had 1.75 million splits, where a day's load makes [58,000](split-size.md) | 12.6 million rows a split. Hourly loads would make about a million splits, which was not played |
| The simulator | It made up far more sampled keys than a lead keeps: 21% of the time went on merging them | Twice what is kept |
| Braid | A lead looked up every part of a Bloom filter, and its holders, three times for each map: 39% while such a stage ran | The parts once in a plan, and the holders once for a task |
| Braid | At a job's end a lead searched its list of kept small tables for every copy of every file: 34 s for one job with a broadcast of 1.6 GB | A set |
| The simulator | A link goes through its whole queue for each parcel: 18% of the third night of seed 1, and 57% of seed 3's third minute | **Not mended.** Only the comparison is cheaper, and the runs did not have that. It needs a heap. Why seed 3 queues so many is not known |

## The recordings

All are real runs on three cores, and every answer was right.

| Files in `bench/recorded` | Run |
|---|---|
| `night-0.25.xz`, `night-0.5.xz` | `night`, seed 21 |
| `replanned-0.5.xz`, `replanned-1.xz` | Its `wrong-amount` and four `top-customers`, on two nodes a site, built with `maxBroadcastRows` at 6,000 |
| `third-night-0.15.xz` | `night_days.py DIR --seed 1 --scale 0.15`; `BRAID_LOG=debug days.py DIR --logs RUN`; `record.py RUN FILE --night 3 --cpu-s 57.2` |

I first took the small runs' plans to hold at full size. Enlarged, one broadcast 1.6 GB to every map, which the planner would refuse. Hence the second row.
The 5 TB exchange was neither recorded nor played again.

The real third night sent 27 MB where a cold one sent 140, and its day sent 198. A first try with hourly loads sent 139 MB by night. Its 840 loads in 180 s
filled the cores, and no slice was ready. So a day now has five loads, cut where hourly ones would be sliced.

## What the third night leaves out

The other option was to teach the profiled kernel to make and read slices, and was not built. In its place, a site's share of a stage is what the recorded site mapped: its new rows and its slices' parts.

These flatter braid:

- The day is not played. Whether its slices are ready at 60 TB is not shown, and nor is their disk space or the time of the last load.
- No large job is new or edited.
- The second copy shrinks as the recorded one did (to 3% for the two largest), at whichever site the router picks. Really only the other home has the slices.

These count against it:

- The 192 lesser jobs and `wrong-amount` run cold. In the recording `unpaid` had slices for only half of its rows, since the rest would have sent too little.
- The homes were chosen for seed 1's links at a steady rate, and serve for all seeds.
- The router does not know of slices, so it may move a range from its home, or send a copy plain.
- Maps read the whole table from disk, as a stand-in for the slices' parts.

In both nights pieces go whole, since [asking](asking.md) is not modelled.

## Left open

- **Spreading a large Bloom filter seems to stall a site.** In seed 1's cold night the links carried 11 GB from minute 3 to minute 8, against 100 GB a minute after it.
  My guess is that the first wave of maps on 400 nodes all fetch the filter from the gateways, and hold their slots meanwhile. It was not traced.
  The model overstates it: two filters have 1.5 and 2.1 GB, where braid stops at 1 GiB, and a simulated port serves one transfer at a time.
- Seed 3's cold night is within 1% of the plain bound, but 12% over the 112 minutes of `--by-home`, which knows where keys lie. So two hours may be within reach.
- `--by-home` was not solved within 100 s for seed 1's third night, nor for the cold nights of seeds 1 and 2.
