# `warehouse` on 250 machines, again

**Conclusion.** The day that had collapsed now passes: 48,690 loads from 2,000 shippers, and none failed. On the last code the night over 4.3 billion rows took **272 s,** and all 62 answers were right.
That is only 1.35 times as fast as a cold night on the same machines, though it sent a tenth of the bytes. It is 4.1 times its CPU time over the cores. The largest site's lead binds, and then one slow link.

## The question

[The first run at this size](warehouse-at-size.md#the-run-on-250-machines) never reached its night. With its two walls mended, does the same day now pass, with the same seed, sizes and shippers?
If it does, how long after the last log does the last answer come, how does that compare with a cold night on the same machines, and what then binds?
Nothing smaller answers that: 66 machines did not show the collapse, and one machine's night is made of round trips.

## What changed in the harness

- **The measuring script's cost was one regular expression.** It searched from every character of each line that `ss` prints. With 4,000 connections a sample took 1.47 s of every 2, and it now takes 0.08. So the script grew dearer as the storm opened connections, and fed it.
- The oracle's machines all polled the slowest one, 10,000 times a second. They now ask less often in a larger cluster. The oracle also runs after the night, so that a day that fails does not pay for it.
- A cold night needs no day, so its files are loaded at once, by every machine. That also times a load by all machines at once.

## The three nights

All had seed 770452 and the flags, machines and links of [the failed run](warehouse-at-size.md#the-run-on-250-machines). The last day has 191 GB of Parquet, which is 0.5 to 0.8 TB as text. A terabyte does not fit these disks.
Sydney was dark for half an hour of the model's day, which is 50 s, and a node of Hamburg was killed 4 s into each night. Each column is one run. The machines' tunnels and scripts took 18% of the cores, and their hosts withheld 7%.

| | First, with copies | Cold | Last, with copies |
|---|---|---|---|
| Commit | f045d8d4 | e770356f | 56127c33 |
| **The night, s** | **328** | **366** | **272** |
| Outputs that were right | 62 of 62 | 61; [one's check was void](#a-check-that-read-two-versions) | 62 of 62 |
| CPU of tasks and nodes, s; over the cores | 40,500; 81 | 42,300; 85 | 32,700; 65 |
| The night over its limit | 4.0 | 1.4, of the links' 267 s | 4.1 |
| On the links at night; by day, GB | 149; 490 | 278; none | 29; 616 |
| Small jobs' median, s | 81 | 45 | 68 |
| Loads; commands that failed | 48,690; 0 | 1,250; 4 | 48,690; 0 |
| A load's lateness: median; slowest 1%, s | 5.0; 24 | | 4.8; 14 |
| Predicted beforehand: s; GB; CPU s | 197 (-40%); 62; 46,700 | Not predicted | 150 (-45%); 47; 38,000 |

- **The links do not bind as they do at 60 TB.** They have 3 MB/s for each slot, where the reference night has 0.4. At that rate the cold night alone would have cost 400 core-hours. So the ratio to the cold night is smaller here than it would be there.
- The cold night's loads were in before it began, which spares it about 20 s. The links' bound is the plan's estimate, from a small copy of the data.
- In 24 hours the last run sent 2.3 times the cold night's bytes, against a target of 2. Its day also copied the earlier days' rows.
- The first prediction was made with 96707ec5, three commits before its run. The simulator has no loads, and charges nothing for a lead's CPU.
- The machines were held for 81 minutes, which is 673 core-hours.

**All machines loading at once** took 102 s until the last seal, and 51 s for the median machine. The machines' CPU time over their cores is 38 s, so that is 2.7 times, against a target of 1.5.
Four commands failed, at least two of them at Mumbai, because no member of the ledger answered for a minute. They passed when repeated. The cause was not traced.

## What the first night showed

| Find | Evidence | Change |
|---|---|---|
| A busy day ended copies before their night | Four of seven copies were dropped between hours 13 and 17. The day had eight times the rows of the one before, so the keys' shares fell below 6%. The pilots had shown this, and I had blamed the harness | A copy that exists is judged without the last day's loads |
| Jobs gave up on half of a copy | `fct_sensors` read 52 of 113 GB from a copy that had nearly all. A job had 5 s for all manifests, and the voter was slow as 62 jobs began | The limit grows with the tables' bytes, up to two minutes |
| A disk that `df` called half empty had 6% free | The size counted blocks that the file system holds back. Copies keep a tenth of the size free | The size is now that of `df`'s percentage |

My first guesses at the second were folds and the cap on disk space. Both were wrong.
In the last run all eight copies lasted, and the three large jobs that I looked at read 95 to 99% of their input from them. **These changes were not timed apart,** and the last run also has others' changes to homes, chains and map blocks.

<details><summary>Where the first night's time went</summary>

| Time and limits |  |
| --- | --- |
| **The run,** with 62 jobs on 250 nodes, s | 327.7 |
| CPU of tasks and nodes, s | 40,506.9 |
| That over the 500 cores, s | 81.0 |
| Pieces, parts and probes between sites, MB | 147,907.4 |
| Sending from hamburg to lagos: s; MB | 895.9; 10,409.9 |
| Sending from hamburg to sydney: s; MB | 761.8; 13,845.2 |
| Sending from chicago to sydney: s; MB | 719.4; 8,920.0 |

| Seconds until nodes had ended their last task | Half | 90% | The last | Which was | Tasks | CPU s | MB sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Map | 311.0 | 314.4 | 326.5 | hamburg/92 | 75,954 | 9,082.5 | 0.0 |
| Combine | 314.7 | 316.5 | 326.7 | sydney/0 | 24,845 | 5,579.2 | 0.0 |
| Asking before sending | 272.1 | 273.3 | 275.1 | chicago/14 | 12,039 | 717.5 | 0.0 |
| Transfer between sites | 320.5 | 324.7 | 326.8 | osaka/3 | 147,748 | 0.0 | 95,007.7 |
| Reduce | 320.5 | 324.4 | 326.8 | chicago/28 | 14,266 | 3,333.3 | 0.0 |
| Second copy | 291.2 | 296.5 | 327.2 | chicago/24 | 59,037 | 7,909.5 | 43,986.3 |
| Publish | 299.9 | 305.3 | 327.0 | chicago/23 | 6,237 | 0.0 | 0.0 |
| Work done ahead | 8.2 | 313.3 | 327.7 | hamburg/33 | 7,918 | 39.7 | 1,086.8 |

| Requests | Count | Median, s | 99th percentile, s |
| --- | --- | --- | --- |
| A job, from its first driver to its publishing | 62 | 89.089 | 308.562 |
| A call to the ledger | 190,954 | 0.017 | 2.500 |

| Share of the time | The first 294.9 s | The last 32.8 s |
| --- | --- | --- |
| Cores: in tasks | 17.3% | 5.6% |
| Cores: in nodes, which send, fetch, hash and decide | 9.0% | 2.8% |
| Cores: in all else: the ledger, planners, clients, other programs | 18.8% | 9.1% |
| Cores: withheld by the host | 7.7% | 5.5% |
| Cores: waiting for a disk | 0.2% | 0.1% |
| Cores: idle | 46.9% | 76.9% |
| Slots: fetching a task's input | 12.5% | 1.4% |
| Slots: running a task | 27.9% | 7.2% |
| Slots: storing its output | 2.0% | 0.2% |
| Slots: idle, with no work ready at the site | 45.0% | 89.2% |
| Slots: idle, while work waited | 3.6% | 0.5% |
| Slots: between tasks, waiting for the lead (the rest) | 9.0% | 1.5% |
| Links: nothing to send | 84.0% | 97.9% |
| Links: sending at the pace | 13.4% | 1.9% |
| Links: waiting for acknowledgements | 1.4% | 0.1% |
| Links: waiting for the receiver | 0.0% | 0.0% |
| Links: sockets full | 0.1% | 0.0% |
| Links: the sender busy | 1.0% | 0.1% |
| Links: no connection | 0.1% | 0.0% |

| The last jobs | Began | Last map; transfer; reduce | Ended | MB sent | Longest task | Tasks stopped or failed |
| --- | --- | --- | --- | --- | --- | --- |
| mart_undelivered | 19.1 | 326.5; 326.8; 326.8 | 327.7 | 2,515.2 | send of 0.1 MB, hamburg/32 to chicago, 8.8 s | 320 send, 14 map, 5 combine, 3 reduce, 1 reuse |
| dim_parcels | 17.8 | 281.9; 287.2; 289.6 | 301.4 | 221.3 | unpack of 55.7 MB, hamburg/48, 8.1 s | 161 send, 32 reduce, 22 pack, 21 unpack, 11 map |
| cards_week | 16.7 | 217.6; 275.1; 275.4 | 279.0 | 24,768.5 | send of 1.6 MB, hamburg/94 to osaka, 77.8 s | 3616 send, 40 combine, 24 outline, 16 judge, 14 deliver, 13 unpack, 11 map, 11 pack, 10 rebuild, 8 reduce, 1 copy |
| mart_wrong_amounts | 19.0 | 250.4; 274.2; 275.0 | 276.2 | 6,779.6 | send of 4.9 MB, hamburg/0 to lagos, 15.7 s | 796 send, 107 map, 13 combine, 1 reduce |
| mart_hot_sensors | 17.4 | 272.4; 273.4; 273.4 | 275.5 | 31.2 | map of 39.8 MB, hamburg/77, 1.1 s | 181 send, 1 unpack |
| fct_journeys | 16.7 | 248.4; 264.2; 264.3 | 274.8 | 1,555.2 | send of 5.2 MB, hamburg/5 to santiago, 11.4 s | 112 map, 110 send, 9 reduce, 8 combine, 7 pack, 4 unpack |

</details>

## Where the last night's time went

The limit is the CPU time over the cores. The links were 3% busy.

| Time and limits |  |
| --- | --- |
| **The run,** with 62 jobs on 250 nodes, s | 271.4 |
| CPU of tasks and nodes, s | 32,721.6 |
| That over the 500 cores, s | 65.4 |
| Pieces, parts and probes between sites, MB | 27,886.4 |
| Sending from hamburg to sydney: s; MB | 231.5; 4,215.1 |
| Sending from hamburg to lagos: s; MB | 164.2; 2,441.1 |
| Sending from hamburg to mumbai: s; MB | 159.8; 1,618.0 |

| Seconds until nodes had ended their last task | Half | 90% | The last | Which was | Tasks | CPU s | MB sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Map | 265.0 | 265.7 | 270.4 | sydney/0 | 73,948 | 7,486.0 | 0.0 |
| Combine | 267.9 | 268.4 | 270.7 | osaka/1 | 10,474 | 1,999.4 | 0.0 |
| Transfer between sites | 268.1 | 269.5 | 270.8 | mumbai/0 | 71,929 | 0.0 | 11,031.0 |
| Reduce | 268.8 | 269.5 | 270.7 | chicago/34 | 10,513 | 2,903.1 | 0.0 |
| Second copy | 253.9 | 257.0 | 271.0 | hamburg/43 | 49,041 | 9,451.4 | 10,212.9 |
| Publish | 260.0 | 260.1 | 271.0 | chicago/23 | 6,384 | 0.0 | 0.0 |
| Work done ahead | 14.1 | 266.8 | 271.4 | hamburg/55 | 14,668 | 108.7 | 3,404.6 |

| Requests | Count | Median, s | 99th percentile, s |
| --- | --- | --- | --- |
| A job, from its first driver to its publishing | 62 | 90.221 | 263.232 |
| A call to the ledger | 205,800 | 0.012 | 1.343 |

| Share of the time | The first 244.2 s | The last 27.1 s |
| --- | --- | --- |
| Cores: in tasks | 15.7% | 18.9% |
| Cores: in nodes, which send, fetch, hash and decide | 8.4% | 3.4% |
| Cores: in all else: the ledger, planners, clients, other programs | 18.0% | 11.0% |
| Cores: withheld by the host | 7.5% | 4.7% |
| Cores: waiting for a disk | 0.2% | 0.1% |
| Cores: idle | 50.1% | 62.0% |
| Slots: fetching a task's input | 12.7% | 2.2% |
| Slots: running a task | 24.6% | 23.2% |
| Slots: storing its output | 1.8% | 0.5% |
| Slots: idle, with no work ready at the site | 43.6% | 73.1% |
| Slots: idle, while work waited | 5.3% | 1.0% |
| Slots: between tasks, waiting for the lead (the rest) | 12.0% | 0.0% |
| Links: nothing to send | 96.4% | 99.8% |
| Links: sending at the pace | 3.1% | 0.2% |
| Links: waiting for acknowledgements | 0.2% | 0.0% |
| Links: waiting for the receiver | 0.0% | 0.0% |
| Links: sockets full | 0.1% | 0.0% |
| Links: the sender busy | 0.2% | 0.0% |
| Links: no connection | 0.0% | 0.0% |

| The last jobs | Began | Last map; transfer; reduce | Ended | MB sent | Longest task | Tasks stopped or failed |
| --- | --- | --- | --- | --- | --- | --- |
| mart_undelivered | 8.1 | 270.4; 270.8; 270.7 | 271.4 | 294.1 | map of 48.6 MB, hamburg/89, 2.0 s | 805 send, 14 map, 1 reuse |
| dim_parcels | 6.8 | 243.9; 246.6; 253.0 | 260.9 | 54.0 | unpack of 102.7 MB, lagos/1, 7.0 s | 256 send, 12 unpack, 11 map, 11 pack, 7 reduce |
| fct_journeys | 5.8 | 222.6; 230.3; 232.3 | 239.0 | 8.0 | map of 65.2 MB, chicago/34, 8.9 s | 491 send, 17 map, 13 combine, 7 reduce, 3 pack, 2 unpack |
| new_2_0 | 3.8 | 195.3; 200.2; 201.9 | 227.2 | 24.9 | unpack of 785.5 MB, chicago/45, 22.1 s | 103 send, 77 map, 3 pack, 2 unpack |
| cold_chain | 6.8 | 138.0; 200.5; 203.7 | 223.4 | 734.8 | send of 0.0 MB, santiago/9 to osaka, 60.4 s | 144 map, 114 send, 6 pack, 4 reduce, 3 unpack, 1 reuse |
| mart_depot_load | 7.1 | 220.4; 221.1; 221.0 | 221.5 | 0.0 | map of 58.3 MB, osaka/24, 4.4 s | 19 map, 1 reuse, 1 send |

**Why the last were last.** The machines mostly waited.

| What stands in the way | Measured | What to try |
|---|---|---|
| One lead drives every job, and schedules 100 nodes | Hamburg's lead had 3 idle core-seconds in the first 200 s. Slots spent 12% of the night waiting for a lead. `stg_scans` reduced its first group at 85 s | Spread the drivers over the site, and keep tasks and files off a large site's lead |
| Whole parts take one slow link | `stg_scans` was nearly done at 139 s, and ended at 208. It had sent 913 MB of second copies from Santiago to Osaka, at 85 Mbps, while other links were idle | Find why those were not packed. Relay a part, or move its second copy, when its link falls behind |
| The chain's other three steps | 64 s, on cores that were over half idle | Begin a step on its input's finished parts |
| Second copies' CPU | 9,450 of the tasks' 22,000 s. Unpacking read 6.5 times the input, though parts are now in line | Not traced |

Cutting the bytes tenfold gained a quarter of the time. So the next gains at this size are in coordination, and each of the first three is a redesign.

## Where the cold night's time went

| Time and limits |  |
| --- | --- |
| **The run,** with 62 jobs on 250 nodes, s | 365.2 |
| CPU of tasks and nodes, s | 42,346.5 |
| That over the 500 cores, s | 84.7 |
| Pieces, parts and probes between sites, MB | 277,146.5 |
| Sending from chicago to sydney: s; MB | 1,642.2; 20,780.8 |
| Sending from chicago to lagos: s; MB | 1,295.8; 21,040.7 |
| Sending from sydney to chicago: s; MB | 1,212.6; 16,780.7 |

| Seconds until nodes had ended their last task | Half | 90% | The last | Which was | Tasks | CPU s | MB sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Map | 352.3 | 353.7 | 364.1 | hamburg/27 | 85,914 | 9,503.8 | 0.0 |
| Combine | 356.6 | 358.4 | 364.3 | mumbai/13 | 33,652 | 7,412.1 | 0.0 |
| Asking before sending | 279.7 | 286.3 | 288.9 | osaka/7 | 8,002 | 411.0 | 0.0 |
| Transfer between sites | 359.7 | 362.8 | 364.4 | mumbai/7 | 210,300 | 0.0 | 174,297.4 |
| Reduce | 360.0 | 362.7 | 364.4 | chicago/47 | 23,028 | 3,607.1 | 0.0 |
| Second copy | 319.9 | 320.8 | 364.8 | chicago/47 | 89,517 | 6,072.2 | 93,438.0 |
| Publish | 321.2 | 321.2 | 364.6 | chicago/23 | 5,759 | 0.0 | 0.0 |

| Requests | Count | Median, s | 99th percentile, s |
| --- | --- | --- | --- |
| A job, from its first driver to its publishing | 62 | 71.797 | 360.865 |
| A call to the ledger | 140,455 | 0.011 | 0.363 |

| Share of the time | The first 328.7 s | The last 36.5 s |
| --- | --- | --- |
| Cores: in tasks | 15.5% | 6.9% |
| Cores: in nodes, which send, fetch, hash and decide | 8.9% | 2.8% |
| Cores: in all else: the ledger, planners, clients, other programs | 18.2% | 9.6% |
| Cores: withheld by the host | 7.4% | 4.5% |
| Cores: waiting for a disk | 0.2% | 0.1% |
| Cores: idle | 49.7% | 76.1% |
| Slots: fetching a task's input | 11.1% | 1.7% |
| Slots: running a task | 24.9% | 9.7% |
| Slots: storing its output | 1.8% | 0.3% |
| Slots: idle, with no work ready at the site | 53.2% | 87.6% |
| Slots: idle, while work waited | 2.9% | 0.6% |
| Slots: between tasks, waiting for the lead (the rest) | 6.2% | 0.1% |
| Links: nothing to send | 46.7% | 96.4% |
| Links: sending at the pace | 44.1% | 3.2% |
| Links: waiting for acknowledgements | 5.2% | 0.3% |
| Links: waiting for the receiver | 0.0% | 0.0% |
| Links: sockets full | 0.5% | 0.0% |
| Links: the sender busy | 3.5% | 0.1% |
| Links: no connection | 0.0% | 0.0% |

| The last jobs | Began | Last map; transfer; reduce | Ended | MB sent | Longest task | Tasks stopped or failed |
| --- | --- | --- | --- | --- | --- | --- |
| mart_undelivered | 4.3 | 364.1; 364.5; 364.4 | 365.2 | 2,458.4 | send of 1.5 MB, chicago/13 to hamburg, 4.9 s | 200 send, 137 combine, 55 map, 2 reduce |
| dim_parcels | 2.9 | 296.4; 312.4; 313.0 | 330.6 | 2,165.3 | send of 1.9 MB, chicago/20 to sydney, 10.9 s | 280 send, 32 map, 22 reduce, 22 pack, 16 unpack, 5 combine |
| new_2_0 | 2.9 | 119.5; 320.3; 320.4 | 322.0 | 5,425.1 | send of 3.0 MB, hamburg/97 to lagos, 72.3 s | 457 send, 37 map, 18 combine, 2 reduce, 1 unpack, 1 pack |
| gateways | 2.4 | 93.2; 315.3; 315.4 | 317.4 | 5,151.1 | send of 3.2 MB, osaka/31 to sydney, 65.3 s | 126 send, 95 combine, 24 map, 1 unpack |
| mart_wrong_amounts | 4.9 | 243.7; 313.0; 313.1 | 315.3 | 6,736.6 | send of 5.9 MB, hamburg/97 to lagos, 48.3 s | 2183 send, 17 map, 15 combine |
| cards_week | 2.3 | 129.0; 300.5; 300.9 | 303.7 | 25,200.4 | send of 6.6 MB, hamburg/99 to chicago, 88.9 s | 7366 send, 34 combine, 7 reduce, 4 map, 4 pack, 2 unpack |

**Why the last were last.** The links bound the first 320 s, and the chain's last two steps then took 45 s.
Twelve combines failed and were run again, since a file in scratch had gone. Those that I read all named one hash, at four sites, so equal pieces of two jobs may share a file. That was not traced.

### A check that read two versions

The check found 589.8 million rows in `dim_parcels`, and expected 595.4. Each machine fetches every 250th part of the table's latest version.
42 pairs of machines reported the very same count and digest, and the two of each pair were 115 apart. So they had been given two different lists of parts. A compaction begins when a `MERGE` ends, and this check began at once, so it probably published meanwhile.

**That explains the mismatch, but does not show that the table was right.** Its disks had been wiped when I saw this. The same job was right in both other nights, and `mart_undelivered`, which reads it, was right in this one.
The check should name one version. Until it does, begin it a minute after the night.

## What the 60 TB night should take

This is all computed, and was not played again: the simulator gave [25 to over 100 minutes](simulated-day.md#from-a-recording-on-separate-machines), with the links binding.
It was 40 to 45% too hopeful here, and it leaves out the lead, which would have four times the nodes. **Nothing shows that ten minutes can be met.**
