# Past measurements

These compare old commits with older ones. They stood in [docs/performance.md](../docs/performance.md) until that page was cut down to today's product.
Every CPU figure here is 4 to 37% too low: the meter left out the tasks of each node that the lab killed, and it kills a whole site after every night.

## Every scenario at 7ac5cb8, also starved and at earlier commits

| Scenario | Over ideal | Target | Makespan | On the links | CPU | Faster than hauling | Over ideal, starved | Over ideal, earlier |
|---|---|---|---|---|---|---|---|---|
| `common-keys` | **1.01** (1.03) | 1.0 (1.6) | 30 (36) s | 1,227 (1,252) MB | 365 (398) s | 8.7 times | **1.51 (1.73)** | 0.95 (1.23) |
| `scattered-keys` | **1.06** (1.14) | 1.0 (1.6) | 48 (59) s | 1,924 (1,969) MB | 504 (600) s | 5.1 | **1.16** (1.41) | **1.15** (1.55) |
| `regional-keys` | **1.09** (1.21) | 1.0 (1.6) | 52 (56) s | 1,417 (1,473) MB | 530 (562) s | 5.6 | **1.20 (1.64)** | **1.02** (1.23) |
| `uplink` | 0.81 (0.92) | 1.3 (1.6) | 51 (57) s | 1,174 (1,190) MB | 508 (518) s | 5.5 | 1.03 (1.15) | 0.93 (1.06) |
| `drift` | 0.98 (1.12) | 1.3 (1.6) | 42 (44) s | 1,308 (1,313) MB | 435 (498) s | 11 | **1.58 (1.71)** | 1.06 (1.57) |
| `skew` | 1.01 (1.01) | 1.3 (1.6) | 60 (60) s | 1,156 (1,169) MB | 472 (503) s | 6.7 | 1.13 (1.13) | 1.04 (1.09) |
| `joins` | 0.26 (0.36) | 0.6 | 22 (25) s | 219 (223) MB: 9% of the partials | 395 (418) s | 137 | | 0.18 (0.49) |
| `night` | 0.64 (0.94) | 1.0 | 62 (72) s | 1,782 (1,823) MB | 1,233 (1,311) s | 20 | | 0.71 (0.98) |

- *Starved* is the first try at the same seeds and commit, and a fourth seed of `common-keys`. Three labs and their judges left no core idle, so it was stopped and begun again.
  Braid needs its processors: without them it is up to 1.7 times slower.
- *Earlier* is five other seeds, 9101 to 9105 at `2c3af94`; for `joins` 9301 to 9305, and for `night` 9201 to 9205, at `9f03512`.
- Three runs could not be judged, because the machine ran out of memory and killed the judge's DuckDB. They were played again, and the table has the second runs:
  `scattered-keys` 9601 (56.0 s, then 59.0), and `regional-keys` 9601 (55.8, 56.5) and 9602 (52.6, 52.5).

## Nights in which the links bind

**`backlog` is 1.06 times faster than at `36a4672`, which misses the target of 1.3.** The web host's night is 1.20 times faster, and `night` 1.38 times. No seed is slower.
The two commits took turns on fresh seeds, on a machine of 32 cores that ran nothing else. Each cell has `36a4672` and then `3538594`, or `42f831e` for the last two scenarios.
[The journal](shorter-night.md) says where the rest of the time is.

    BRAID=BINARY bench/run NAME --seed N --scale X --keep RUN && bench/waits.py RUN
    bench/links.py BEFORE AFTER --picture links.png

| Scenario | Seed | Makespan, s | Times faster | MB on the links | CPU, s | Small jobs' median, s | Their slowest, s |
|---|---|---|---|---|---|---|---|
| `backlog`, scale 2 | 482911* | 200, 189 | **1.06** | 1,766, 1,485 | 1,817, 1,745 | 18.1, 17.4 | 29.8, 24.6 |
| | 482912 | 267, 249 | **1.07** | 1,597, 1,321 | 1,773, 1,512 | 14.6, 12.1 | 24.4, **33.9** |
| | 482913 | 101, 95 | **1.06** | 1,777, 1,654 | 1,476, 1,416 | 11.3, **12.4** | 20.1, 18.3 |
| `hosting-backlog`, scale 1 | 593021* | 117, 98 | 1.20 | 586, 505 | 862, 798 | 20.9, 10.7 | 30.4, 16.6 |
| | 593022 | 131, 119 | 1.10 | 602, 511 | 770, 872 | 17.1, 8.6 | 34.4, 24.6 |
| | 593023 | 86, 70 | 1.23 | 634, 512 | 743, 794 | 12.6, 9.2 | 23.8, 21.6 |
| `night`, scale 2 | 604131* | 73, 63 | 1.16 | 1,899, 1,942 | 1,452, 1,214 | 3.8, 3.2 | 10.6, 9.1 |
| | 604132 | 80, 58 | 1.38 | 1,623, 1,510 | 1,319, 953 | 3.5, 3.2 | 8.2, 6.9 |
| | 604133 | 110, 75 | 1.47 | 1,669, 1,578 | 1,520, 1,178 | 3.4, 2.8 | 13.3, 8.9 |

\* The machine's host took about a tenth of the CPU time: from both commits in the first row, and from `36a4672` alone in the other two, which flatters the gain.

![Each site's links over a backlog, before and after. Hamburg's and Chicago's outgoing links are nearly full in both, and the night ends 12 s sooner](pictures/links.png)

That is seed 482911, in steps of three seconds.

## Against the baseline

[The baseline](baseline.md) (`74c7249`) and `7ac5cb8` took turns on a machine that ran nothing else: `bench/run NAME --seed N --scale 0.5`.

| Scenario | Seed | Baseline | Now | Ratio | MB on the links | CPU, s |
|---|---|---|---|---|---|---|
| `common-keys` | 9901 | 57.1 s | 26.8 s | 2.1 | 761, 572 | 314, 289 |
| | 9902 | 90.2 s | 16.6 s | 5.4 | 782, 651 | 254, 243 |
| | 9903 | 56.0 s | 20.8 s | 2.7 | 764, 631 | 251, 301 |
| `night` | 9911 | 56.4 s | 34.4 s | **1.6** | 862, 534 | 641, 574 |
| | 9912 | 76.6 s | 48.9 s | **1.6** | 962, 516 | 713, 850 |
| | 9913 | 79.7 s | 32.6 s | **2.4** | 945, 481 | 1,256, 488 |

The night misses the expected 3; its last job is submitted at 29 s. The machine's host was busy during the nights, so their CPU times say little, and
twice only the baseline lasted long enough to meet the fourth fault. Earlier turns, at `2c3af94`, gave 1.2 to 1.7.

## Against the version before the tidying

`0b97537` and `7ac5cb8`, in the same kind of turns.

| Scenario | Seed | Makespan, s | Over ideal | MB on the links | CPU, s |
|---|---|---|---|---|---|
| `night`, scale 1 | 9931 | 36.4, 35.5 | 0.81, 0.79 | 961, 948 | 778, 718 |
| | 9932 | 34.4, 33.4 | 0.80, 0.77 | 836, 880 | 698, 716 |
| | 9933 | 35.8, 34.9 | 0.88, 0.86 | 892, 882 | 736, 700 |
| [`strangers`](strangers.md) | 9921 | 43.1, 40.6 | 3.7, **3.5** | 356, 324 | 205, 162 |
| | 9922 | 34.1, 32.4 | 6.8, **6.5** | 1,146, 1,089 | 305, 301 |
| | 9923 | 30.7, 27.8 | 2.3, **2.1** | 548, 483 | 225, 202 |

`strangers` is ten jobs of another trade, on clusters of other shapes. Few slots set its time, and the ideal counts no computing.

**What got worse.** In `strangers` 9921 the median job waited 27 s, not 11; chains of stages now start sooner, which may be why. Against the earlier five seeds, and so
not like for like, `joins` sends 17% more bytes and the night 9%, and five of the six rollups use 6 to 24% more CPU.

## What the fixes since 99beb76 cost

The figures above are from before these fixes. `bench/run night --seed 81200 --scale 0.5` was played three times each, in turns, on 32 cores of a busy host. At 99beb76 it took
33.8, 46.9 and 33.8 s, with 512, 546 and 497 s of CPU. At 2894621 it took 38.1, 37.7 and 33.9 s, with 524, 512 and 467 s. Every answer was right. The runs differ more than the commits do, so that shows no cost,
and rules out only a large one.

`bench/run backlog --seed 81300 --scale 2` was played likewise. At 99beb76 it took 128, 130 and 118 s, with 1,688, 1,562 and 1,516 s of CPU, and sent 1,514, 1,516 and 1,461 MB between sites.
At e2732e33 it took 133, 124 and 115 s, with 1,696, 1,610 and 1,570 s of CPU, and sent 1,596, 1,542 and 1,480 MB. Every answer was right. The time shows no cost. Each pair took up to 4% more CPU, and 1 to 5% more bytes.

Both were played again after later fixes, three times each, in turns. At 99beb76 the backlog took 124, 117 and 115 s, with 1,572, 1,322 and 1,382 s of CPU, and sent 1,502, 1,503 and 1,506 MB.
At bcda1aea it took 121, 118 and 115 s, with 1,542, 1,512 and 1,372 s of CPU, and sent 1,511, 1,498 and 1,504 MB. Every answer was right. The time and the bytes show no cost.
The median CPU is 9% higher, but within the range of 99beb76's runs.

At 99beb76 the night took 34.8, 34.8 and 32.6 s, with 431, 444 and 464 s of CPU, and sent 488, 475 and 466 MB. At c4fc4be9 it took 34.0, 34.6 and 36.5 s, with 478, 484 and 508 s of CPU,
and sent 487, 447 and 442 MB. Every answer was right. The time and the bytes show no cost, but **each pair took 9 to 11% more CPU**, and the median job took 2.9, 2.6 and 3.2 s, against 2.5, 2.5 and 1.8 s at 99beb76.

Loading the data, which those times leave out, was slower in all six pairs: 24, 28 and 23 s against 22, 24 and 18 s for the backlog, and 18, 17 and 20 s against 13, 16 and 9 s for the night.
The most scratch and output (`peak_x`) was higher in all six too: 1.22 to 1.24 times the splits against 1.18 to 1.20 for the backlog, and 1.35 to 1.42 against 1.18 to 1.33 for the night.
These runs do not show which fixes cost that.

Each file in [journal/bugs](bugs/README.md) has its own cost; these are the largest.

| Kind | Change | Bugs |
|---|---|---|
| Format | Disk format 4 and wire version 7, so restart all nodes together. A node refuses an older data folder by name and leaves it alone; there is no migration | all |
| Format | Wire version 8 has since replaced 7, so restart all nodes together, and load with the same release. Data folders stay as they are | M319 |
| Format | Wire version 9 has since replaced 8, with the same consequences | M613 |
| Format | Output parts are Parquet version 1 | F20 |
| Format | The ledger's records and the clients' protocol have new optional fields, within disk format 4. Upgrade loaders with the nodes: one from before wire version 8 is refused, and its load holds jobs | M623, M625, M630, M645, M661 |
| Protocol | `braid declare --sites ''` exits with 2. A script must end a declaration with `--end` | M700 |
| Speed | A task that makes DuckDB spill takes 1.7 to 3.7 times the CPU, measured in plain DuckDB | A3 |
| Speed | Each byte that a task reads is summed twice more, which took about 1 to 4% more CPU time in a map, a combine and a reduce | M327 |
| Protocol | A program's standard input is a pipe and no longer a file, so a command cannot seek in it or read it twice | M730 |
| Speed | A conversion hashes each of its splits once more, and a loader that converts a file itself reads and hashes that file once more | M731 |
| Speed | A part that goes to a Postgres client, and a Delta checkpoint, are hashed once more | M732 |
| Availability | A lead that only small packets reach stands aside. To see that, it exchanges 16 KiB with up to three neighbours every 10 s | M627 |
| Availability | A task is done again if anything writes to its input meanwhile. To see that, a node takes one inotify instance, and a watch for each file that is being read | M327 |
| Speed | A small load takes five writes to the ledger, where it took two, and each job asks each site for loads that it could not record | B3, F4 |
| Speed | Each load asks its site's nodes for notices that they keep, and a refused one is judged twice | M104 |
| Speed | Before and after its search for files, each load gets the time from up to five nodes of its site, which sync it to disk. That can take 4 s until half of those that have died are shown as down, and then 0.4 s for half a minute. It can take 4 s for half a minute after a node has started without them. The load is recorded first, after 0.3 s at the most, and then writes to the ledger once more | M319, M390, M391, M556, M590 |
| Availability | For 30 s after a node has started without another of its site, while fewer than three are up there, jobs that ask that site wait to publish, and its seals wait too | M710 |
| Speed | A load reads a Parquet file that has CRCs once more, and begins again if a value far down in a text file would have changed its column's type | M360, M363 |
| Speed | With two sites, each job, load and statement takes one more round trip | H8 |
| Speed | A heal takes a round for each load. A table's first load at a node reads the lists of its earlier loads | L1, B16 |
| Speed | Removing a node reads back the copies that stay; for a node that is down, all of its site's files | B1, B2, C5 |
| Speed | Up to an eighth of a site's slots go to starving jobs, where it was a sixteenth | H1 |
| Speed | A job that still needs a site when it is removed starts again at the heir, and a task that has run 15 s on a draining node starts again elsewhere | M1, M101 |
| Speed | Shell text that a program makes at run time takes about 15 ms each time, if it may hold a pipeline | M5 |
| Speed | More conditions above a join are computed twice, an attached location that has changed is listed twice, and a dbt table with post-hooks is copied at each run | M7, M142, M152 |
| Speed | An attached store is listed twice for each job, and an attached folder's directories are read twice, or more while they change | M400, M401 |
| Speed | A query on a finished job's name first looks whether that job's rows or views have changed | M295 |
| Speed | An EXISTS whose condition may fail, and a filter that takes a time zone or unit from a column, stay above joins. A task with `try()` computes a repeated expression each time | M255, M256 |
| Speed | At a full site, jobs that later ones have overtaken take up to half of their user's slots | M105 |
| Speed | A job whose one reducer has room on no node maps its share of that site once more, on all nodes but one | B13 |
| Speed | A job that fills a site's disks begins again up to four times before it fails, and may evict other jobs each time | B13 |
| Speed | Planning time doubles with each level of limited operands that are nested in an EXCEPT or INTERSECT with a collation: 0.4 s at five levels, and 14 s at ten | M296 |
| Speed | A pattern or an unusual function of an Iceberg table's time is tried at every quarter of an hour, and at every second of the days that are due, which adds about 0.3 s for 1,000 days | M265, M290 |
| Speed | Every ten minutes, a submission waits a round trip while its node compares its clock with the other sites' | M322 |
| Speed | A statement, or a job whose name has been used before, takes one more exchange with its node, and a refused submission writes to the ledger | M335 |
| Availability | The draining one of two sites keeps a learner, so its drain waits for that to catch up, and nothing is confirmed while it is dark. Its only node keeps a second database meanwhile | M230, M225, M226 |
| Availability | With two sites, a cancel or a change of users or policy takes effect while one is dark, but is not confirmed | M170 |
| Availability | While a node is down, a job that is a little too large for its site waits for that node, and then for its surplus copies to go, before it fails | M193, M301 |
| Availability | A disk that another program fills while tasks run on it counts as such only once they have ended. A job that was short of space already can fail meanwhile, where it waited | M491 |
| Availability | A node whose disk alone is slow stands aside, and a file whose last copy it has cannot be read meanwhile | M185 |
| Availability | A job waits for every failed load, skipped date, and silent or draining site that it cannot rule out, until a repeat, `braid forgo`, a seal or `braid declare` | B4, B17, H17 |
| Availability | A filter on an Iceberg table's time that is too costly to try on the days that are due waits for all of them | M318 |
| Availability | On a table with `--seal-by`, a filter waits for the partitions that it names wherever it stands, and for each value of a joined list of constants, and through arithmetic such as `batch + 1 = 3` | M342, M545, M593 |
| Availability | A dbt model whose node dies tries to reconnect for five minutes before it fails. Each of dbt's statements takes two more round trips | M359, M520 |
| Availability | Over the Postgres port, a cast to `numeric` must state a width if it computes with a fraction or divides constants. A `--param` such as `[0.5]` must be in quotes | M522, M610, M611 |
| Availability | A folder that lacks a file which its Databricks marker lists is not loaded, and holds jobs if it is attached | M702 |
| Availability | A repeat that is refused for replaced or dropped rows leaves its name without an output until the job is run again | M295 |
| Availability | A drop of a part of a sealed day takes the day's seal, so a table with `--seal-by` waits until it is sealed again. So does a revert that takes a part away, and a drop of inherited rows takes the heir's seal too | M341, M503, M505 |
| Availability | Dates whose files a load passed over as too old count as expired: a job that names one fails, and one that does not filter on the date is warned | M367 |
| Availability | A night that a site skipped holds jobs although its other nights' dates, or a run that sites have in common, cover it, until the site seals it | M291, M292, M392, M393, M506, M546 |
| Availability | An attached partition that a job has seen empty holds jobs until it has as many rows again, or `braid attach` is repeated | M133, M264 |
| Availability | With two sites, loads and statements are not confirmed while one is dark, and nothing expires by age | H8, H4 |
| Availability | Jobs wait while each listing of an attached location finds a rewritten file, or both a grown file and a new one. A listing that has lost files is checked once more if others come | M142, M200, M281 |
| Availability | A job that must start again for a cut-off site's load fails if that load may be the correction of rows that it had pinned, was dropped or expired with them, or has its bytes in such a correction at another site | M323, M325, M680, M720 |
| Availability | Until a load has read its files, those that were moved or touched since they were loaded count as new, and hold jobs if it fails then | M623, M801 |
| Availability | A command that is repeated on another machine's own disk, or on a new empty volume, makes good a failed load only if it brings the same bytes, or the same names with a second sign | M625 |
| Availability | So does a command whose paths go through other symbolic links, or through one that now leads elsewhere, unless it loads the same real paths | M629 |
| Availability | A correction from another folder makes good a failed load only if it shares bytes or sampled rows with it, or both are replacements; otherwise jobs wait for a repeat or `braid forgo` | M630 |
| Availability | Shared rows do not make good a failed load from another folder if the failed file repeats a sampled row | M884 |
| Availability | A repeat in a new container, on scratch space or in a folder that was made anew, counts only if it finds the failed load's names and neither has `--append` | M800, M802 |
| Availability | A dark site holds a table's jobs even if it has none of its rows now, if it is declared for it or, where none is, has loaded or sealed it. `--allow-partial` ends that, and so does a declaration without it, for later jobs | M621 |
| Availability | A detach, or the forced removal of an heir, takes the seals that covered the rows. A table with `--seal-by` waits for new ones, also after a detach that only changes a flag, and other dated tables warn | M671, M667 |
| Availability | A failed load whose partition's value does not fit its column's type holds every job that filters on that column | M820 |
| Availability | A marked partition that is written again with only some of the same files holds jobs until `braid attach` is repeated | M647, M835 |
| Availability | A named job whose flag has a bad value leaves its name without an output until it is run again | M701 |
| Availability | Files with columns such as `id` and `ID` are refused, and so is a column that has another's name in lower case, also in a table that is attached already | M658, M670 |
| Availability | A partition with a value that looks like a far date, such as `store=999999`, never expires. One with `month=2026-12-01` stays to that month's end, whatever its other columns say | M662, M660 |
| Availability | If two sites' clocks differ and neither has more of them, `now()` is the machine's own, and jobs wait as the latest clock says | M613 |
| Speed | A download into a store writes its first part before the others, and takes one more listing. A listing of a partition in a store takes four more requests for each `column=value` folder above it | M657, M652 |
| Availability | A waiting job also waits for a load that a cut-off site began after the job, if that load is still open when the site is back | M555 |
| Availability | A node that gives up its seat in the ledger keeps its old database until its new member has caught up, or two sites have every write | M282, M310, M381 |
| Availability | After a restore, each old member keeps its database until an operator deletes it | M733, M674 |
| Availability | For a day after a restore, the files of loads and of earlier jobs are not deleted, so drops and retention free no room | M675 |
| Availability | `braid restore --own-copy` needs room for one more copy of the ledger's database | M560 |
| Availability | A drain waits while fewer than two of the sites that stay have a member of the ledger that serves | M380 |
| Speed | A backup checks every record of the ledger twice, and a restore once | M365, M366 |
| Availability | Loads and attachments refuse the folder of a Spark stream, nanoseconds for dates whose bounds cannot be seen, and more spellings of text that is given another type | M362, M351, M350, M352 |
| Availability | Loads are refused, and jobs wait, while a folder has a file that Databricks has not committed or has removed; each listing reads its commit markers | M512 |
| Availability | An attached folder waits for each `_SUCCESS` that it had, also above the location. A partition or vanished date that lay in several marked folders waits for them all, so repeat `braid attach` after merging one into another. After 2,000 marked folders and partitions have gone, every new file waits for its markers | M645, M646, M648, M652, M833, M834 |
| Availability | A partition or a file that is named by itself is refused while Spark has attempts for it beside or above it | M651 |
| Availability | A folder with the logs of both Delta and Iceberg is refused, unless it has UniForm | M653 |
| Availability | A Postgres query is refused if a string would be rounded beside a decimal of 38 digits, and a dbt seed if its type would drop an offset | M654, M655 |
| Availability | A program fails if it ignores the failure of a pipeline that ends a function or a script, or of a background command whose `$!` it reads | M642, M643, M845 |
| Speed | A Postgres query with a decimal parameter is planned once more; nanoseconds in a Delta or Iceberg file are cut through text. Neither was measured | M654, M650 |
| Availability | A `DATE` column that holds infinity does not widen to `TIMESTAMP` | M510 |
| Availability | Jobs fail when a later attached file brings nanoseconds to a nested field that had coarser times, until the table is attached again with that type | M351, M550 |
| Availability | The drain and the removal of a signer wait while every signer that stays is down | M368 |
| Availability | A plain `braid get` needs the ledger's majority | B10 |
| Availability | A dark site keeps its vote if moving it would give another site half of them | C12 |
| Availability | Nothing can be read from a node whose disk refuses writes | H3 |
