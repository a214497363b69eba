# Braid against what an engineer would build instead

This is a review of braid at `571efa79`, with seeds 740101 and 740102, eight cores. Every figure is **measured in a single run** unless it is marked otherwise.
The pipelines are model-written. "By hand" below means that a plan was written for one job, and not made by a planner.

## Findings

1. **Over direct links, braid beats every one-site design by far.** On `backlog`, hauling the needed columns takes 9.4 and 11.5 times as long,
   hand-written partials merged at one site 6.6 and 7.4 times, and partials merged at a site for each job 2.9 and 3.9 times.
   ClickHouse takes 4.5 to 7.9 times as long on the single jobs. One slow link sets each of these times: on `common-keys` 740102, Mumbai's
   1 Mbps link to the initiator was 97% full for the whole run, while four of the other five stood idle for a third of it or more.
2. **One merge site with relays comes within 2x.** `one-relay` takes 1.4 and 1.8 times braid's time on `backlog`, 1.6 and 1.3 on `common-keys`, and 1.7 on `skew`.
   Even `haul-relay`, which has no hand-written SQL at all, takes only 2.3 and 3.3 times. So most of the lead over one site comes from using
   every link, and relays alone do that. Many reducers alone do it too: `ranges`, without relays, takes 1.4 times on `common-keys`.
   Braid keeps a wider lead on `regional-keys` (2.1), `drift` (2.2) and `joins` (3.0). Guess: it leaves keys at home there, and moves work.
3. **A static, hand-tuned copy of braid's design is as fast or faster.** `all` takes 0.75 and 0.93 times braid's time on `backlog`, 0.95 on `common-keys`
   and 0.85 on `joins`. It needs hand-written plans, exact sizes, foresight and no faults. Braid needs none of those, and sends about as
   many bytes (0.85 to 1.06 times). That is a fair claim for braid: it does unaided what a bespoke pipeline does.
4. **With fast links, plain hauling wins.** At `--speed 40`, `haul` took 29 s and braid 50 s (twice). Both are short of CPU there, since 0.9 GB is tiny for such
   links. This says nothing about 60 TB. It does show that braid only pays off where the links bind.
5. **Braid uses 2.2 to 5.2 times the CPU** of the rivals (1.6 to 3.1 on `joins`). On `common-keys` it is 215 s against 45 to 53 s. In an earlier run of the same case (246 s), tasks accounted for 106 s,
   and of that the scan had 17 s and `outline`, `judge`, `deliver` and `rebuild` 53 s. On `backlog` 740101, tasks account for 206 s of 457 s. Braid runs 35 nodes with TLS, hashes and a ledger, and the rivals 7 plain processes.
6. **Small jobs wait 2 to 10 times longer on braid than in the pipelines that send partials**, on these eight cores: 41 and 35 s at the median, against 4 to 16 s.
   The pipelines answer all jobs of a kind from one extract that keeps the hour, so 192 small and medium jobs cost few scans. Braid ran about 2,000 `scan` tasks (109 CPU s).
   `docs/performance.md` has 11 to 17 s on 32 cores, so much of this is the shortage of cores.
7. **Braid leaves its links nearly idle while it works through the small jobs.** On `backlog` 740101 the links carried 16, 12, 22, 67, 124, 147 and 88 MB in successive 10 s:
   a tenth of the bytes in the first 43% of the night. Seed 740102 is alike (9, 18, 15, 48, 67, 100, 84, 70, 24).

## The rivals

| Name | What it is |
|---|---|
| `clickhouse` | A real server at each site, Distributed tables, zstd on the wire, the best site as initiator. Hand-written queries: sorted views at the shards, `GLOBAL IN` semi-joins, local anti-joins, the hot key joined at home |
| `haul` | Each table's needed columns, once, in whichever sort order is smallest, as zstd Parquet v2, over four streams a link to the best site. The jobs run unchanged in DuckDB |
| `one` | Hand-written partials, shared among jobs where that is smaller, merged at the best site range by range as they arrive |
| `jobs` | The same, with a site for each job (or each set of jobs that share an extract), chosen by an integer program |
| `ranges` | The same, with a site for each of about 24 ranges of keys |
| `-relay` | Bytes may pass through other sites, by a linear program's fixed quotas |
| `all` | `ranges` with relays, and with text and times recoded as integers by hand |

**They get for free:** all jobs known in advance; every link's future rates; no node faults (braid's `backlog` has some) and no site lost at the end; no encryption or checksums;
a whole site's data on one machine's disk; start-up, connections and job status outside the clock. The pipelines also get the exact size of every extract from an untimed rehearsal. They do sync a second copy of
each output at other sites. ClickHouse keeps no second copy, and has its data loaded into MergeTree tables beforehand.
**They lack:** any change of plan during the night. `all` ends at 1.6 to 2.4 times its link floor, so a better pipeline exists.

## Nights: scale 0.5

"Link floor" is the time that the pipeline's own plan needs on the links alone. `backlog` slows links fourfold, so `--speed 40` gives 10 to 500 Mbps.

| Scenario | Seed | Engine | Makespan, s | Over braid | Link floor, s | MB on links | CPU, s | Small jobs' median, s | Judge |
|---|---|---|---|---|---|---|---|---|---|
| `backlog` | 740101 | **braid** | 70.3 |  |  | 476 | 457 | 40.7 | bad=0 |
|  |  | `haul` | 659.7 | 9.38 | 611 | 855 | 169 | 80.9 | bad=0 |
|  |  | `one` | 466.6 | 6.64 | 407 | 546 | 148 | 13.0 | bad=0 |
|  |  | `jobs` | 207.3 | 2.95 | 166 | 532 | 183 | 11.6 | bad=0 |
|  |  | `haul-relay` | 159.4 | 2.27 | 116 | 926 | 178 | 45.4 | bad=0 |
|  |  | `one-relay` | 98.2 | 1.40 | 80 | 630 | 160 | 12.6 | bad=0 |
|  |  | `all` | 52.5 | 0.75 | 26 | 501 | 164 | 4.1 | bad=0 |
| `backlog` | 740102 | **braid** | 89.8 |  |  | 436 | 538 | 35.2 | bad=0 |
|  |  | `haul` | 1035.2 | 11.52 | 942 | 623 | 168 | 180.1 | bad=0 |
|  |  | `one` | 668.6 | 7.44 | 624 | 589 | 152 | 10.7 | bad=0 |
|  |  | `jobs` | 348.8 | 3.88 | 272 | 511 | 179 | 15.9 | bad=0 |
|  |  | `haul-relay` | 296.0 | 3.30 | 254 | 750 | 157 | 89.1 | bad=0 |
|  |  | `one-relay` | 159.8 | 1.78 | 132 | 866 | 173 | 8.7 | bad=0 |
|  |  | `all` | 83.2 | 0.93 | 46 | 481 | 151 | 7.1 | bad=0 |
| `backlog --speed 40` | 740101 | **braid** | 49.7 |  |  | 710 | 286 | 30.9 | bad=0 |
|  |  | `haul` | 29.2 | 0.59 | 20 | 837 | 122 | 14.5 | bad=0 |
|  |  | `one` | 31.2 | 0.63 | 14 | 537 | 132 | 6.6 | bad=0 |

## Single jobs: scale 0.25 (`joins` 0.5), `--speed 0.25`

| Scenario | Seed | Engine | Makespan, s | Over braid | Link floor, s | MB on links | CPU, s | Small jobs' median, s | Judge |
|---|---|---|---|---|---|---|---|---|---|
| `common-keys` | 740101 | **braid** | 40.7 |  |  | 254 | 188 |  | bad=0 |
|  |  | `clickhouse` | 275.7 | 6.77 |  | 240 | 46 |  | bad=0 |
|  |  | `one-relay` | 65.5 | 1.61 | 51 | 336 | 45 |  | bad=0 |
| `common-keys` | 740102 | **braid** | 57.2 |  |  | 274 | 215 |  | bad=0 |
|  |  | `clickhouse` | 271.4 | 4.75 |  | 186 | 49 |  | bad=0 |
|  |  | `ranges` | 80.6 | 1.41 | 48 | 286 | 45 |  | bad=0 |
|  |  | `one-relay` | 73.6 | 1.29 | 60 | 435 | 53 |  | bad=0 |
|  |  | `all` | 54.1 | 0.95 | 34 | 322 | 46 |  | bad=0 |
| `regional-keys` | 740101 | **braid** | 53.2 |  |  | 354 | 208 |  | bad=0 |
|  |  | `clickhouse` | 334.5 | 6.29 |  | 307 | 74 |  | bad=0 |
| `regional-keys` | 740102 | **braid** | 71.1 |  |  | 366 | 224 |  | bad=0 |
|  |  | `clickhouse` | 327.8 | 4.61 |  | 216 | 72 |  | bad=0 |
|  |  | `one-relay` | 150.9 | 2.12 | 82 | 736 | 86 |  | bad=0 |
| `drift` | 740101 | **braid** | 71.9 |  |  | 318 | 274 |  | bad=0 |
|  |  | `clickhouse` | 323.5 | 4.50 |  | 241 | 53 |  | bad=0 |
| `drift` | 740102 | **braid** | 67.2 |  |  | 295 | 245 |  | bad=0 |
|  |  | `clickhouse` | 395.6 | 5.89 |  | 186 | 55 |  | bad=0 |
|  |  | `one-relay` | 146.4 | 2.18 | 114 | 373 | 54 |  | bad=0 |
| `skew` | 740101 | **braid** | 52.2 |  |  | 269 | 225 |  | bad=0 |
|  |  | `clickhouse` | 287.9 | 5.52 |  | 259 | 55 |  | bad=0 |
| `skew` | 740102 | **braid** | 49.2 |  |  | 258 | 182 |  | bad=0 |
|  |  | `clickhouse` | 289.6 | 5.88 |  | 199 | 54 |  | bad=0 |
|  |  | `one-relay` | 85.3 | 1.73 | 76 | 441 | 58 |  | bad=0 |
| `joins` | 740101 | **braid** | 19.0 |  |  | 46 | 84 |  | bad=0 |
|  |  | `clickhouse` | 87.8 | 4.62 |  | 94 | 27 |  | bad=0 |
| `joins` | 740102 | **braid** | 11.4 |  |  | 38 | 58 |  | bad=0 |
|  |  | `clickhouse` | 90.2 | 7.89 |  | 68 | 32 |  | bad=0 |
|  |  | `one-relay` | 34.0 | 2.98 | 21 | 120 | 36 |  | bad=0 |
|  |  | `all` | 9.7 | 0.85 | 4 | 36 | 33 |  | bad=0 |

## Limits of these figures

- Several labs and the judge shared the eight cores, on a busy machine. That hurts whatever needs CPU. With the cores crowded, braid took 93.5 s on `common-keys` 740101 and `one-relay`
  265 s on `backlog` 740102; the tables have quieter reruns. Braid's single jobs still ran beside three to six other labs, most of all on 740101, so its lead there is probably understated.
  Ratios between 0.75 and 1.3 should be read as ties. Braid averaged 6 to 6.5 of the eight cores on `backlog`, so repeat that at scale 2 on 32 cores before publishing.
- The last change to `pipeline.py` makes one worker start on the large extracts. `backlog`'s `haul`, `one` and `jobs`, and its `haul-relay` and `all` on 740101, ran before it.
- **ClickHouse is 18.16**, Debian's build. Conda-forge has no server, and chdb 26.12 cannot listen ("start_servers_callback is not set"). Its age should matter little, as one link sets its time:
  for Mumbai's share of `common-keys`, chdb 26.12's Native form in zstd is 31.1 MB, and 18.16 put 32.2 MB on the link, headers included. It ran the five single scenarios, and not `backlog`.
  Its times include 1 to 8 s or so of conversion to Parquet for the judge.
- **Trino was not run.** Conda-forge has 434. As far as I know, open-source Trino has no connector to another Trino (that is Stargate), so it would be one stretched cluster like Spark.

## Reproducing

The scripts are in `bench/rivals/`. They have since gained type annotations, and moved to DuckDB 2.0.1. The figures come from the same guests under `braid lab guest`.

    bench/rivals/run one-relay backlog --seed 740101 --scale 0.5 --keep RUN
    bench/rivals/run clickhouse common-keys --seed 740102 --scale 0.25 --speed 0.25

`hosted.py` has the guest protocol, `pipeline.py` the planner and transport, `by_hand.py` the SQL, and `clickhouse.py` that rival. They need every job at time 0, so not `night`.
`by_hand.py` knows only the freight jobs.

## On 32 quiet cores

`backlog` at scale 2, braid and `all` in turns, each run judged right. Braid's CPU is from the faulty meter, and so too low.

| Seed | Makespan, s: braid; `all` | MB on links | MB in the first 20 s | CPU, s | Small jobs' median, s |
|---|---|---|---|---|---|
| 740300 | 250; 289 | 1,331; 1,565 | 105; 183 | 1,634; 594 | 13.8; 7.6 |
| 740301 | 125; 174 | 1,522; 2,000 | 113; 243 | 1,464; 630 | 14.1; 9.7 |
| 740302 | 154; 184 | 1,502; 1,690 | 139; 236 | 1,427; 589 | 12.4; 6.5 |

So with enough cores braid is 1.16 to 1.39 times faster than the bespoke pipeline, at over twice its CPU.
