# `warehouse` on separate machines

**Conclusion.** On 30 machines a warm night of 516 million rows took 199 s, and every answer was right. Its cores bound it, and its links were a tenth busy.
**On 250 machines the day failed.** The largest site's lead collapsed under 800 shippers, so the warm night was never reached, and no cold night was played beside it. The measuring script had a part in the overload. [The storm](handshake-storm.md) and [the second wall](ingest-reads.md) have since been mended, and [the run repeated](warehouse-at-size-again.md).

## The question

Every figure for the warm night at size is simulated. With real split sizes, hundreds of shippers and a site that was dark, how long after the last log does the last answer come, and what then binds?
One machine cannot say, since its night has a gigabyte and is made of round trips.

## What had to change from the night on one machine

| | Chosen | Rejected |
|---|---|---|
| Who ships | Every machine ships every so-manyth row of its site, in eight lanes. So 71 machines are 568 shippers | One loader for each site, whose machine would bind |
| The attached folder and the Iceberg table | They are loaded, since machines share no folder | An object store at each site. It would be one more machine that binds, and no part of braid |
| Corrections | Left out. A partition's files lie on all of a site's machines, so one loader cannot replace it | |
| When jobs are submitted | When the last log is due. They wait for seals, and a site's first machine seals once the others have shown a marker file | After the last seal, which needs a channel to the client, and hides the gate |
| Earlier days | An eighth of the rows | Whole days, which need three times the disk |
| Links | Steady at their means, and lifted until 21:30 | Swinging. A network that is shaped from outside takes seconds for each change |
| The oracle | For each key in turn, the raw columns are cut among the machines, and the jobs' own SQL runs on each share, through all nights | One large machine, whose disk would not hold the input. Partial results with a merge for each job, which would write each job twice |

The jobs, the edits and the rates are drawn by the same code as on one machine, on a copy at scale 0.15. Rates are then multiplied by the scale.

## Sizes

A day is 4.3 million rows and 0.2 GB of Parquet for each unit of scale (measured at scale 0.2). So a terabyte as text is about scale 2,000.

Disks must hold 13 to 17 times the last day's Parquet (computed): the files with their earlier days 1.4, braid's three copies of those 4.2, copies by one or two keys 4 to 8, outputs 2.4, and scratch 1.3.
With 29 GB a machine, scale 1,000 needs about 120 machines, and scale 2,000 about 240. So take many small machines. 71 machines of four cores would hold only scale 600.

## Rehearsals

On eight loopback hosts, unshaped, on crowded cores, with the binary of 8f4f34e1. The times mean nothing.

| Night | Result |
|---|---|
| `warehouse`, seed 27386 | The first try hung, because the first seal did not reach back over the first night's window of seven days. The second failed in the summary, on a rate that was rounded to 0 |
| `warehouse`, seed 22976, with copies and then cold | All 61 outputs were right both times, after 1,560 loads each. All three planted rows were found |
| The cold night, seed 30273 | 155 jobs failed, rightly: a fault wiped the only node of a site. The script now kills such a node instead. Then all 200 were right by both oracles, and all four planted rows were found |

Shaping and the dark half hour are the network's part, so the rehearsal has neither.

## The pilot

A run costs its CPU time divided by how busy the cores are, however many machines share it, and nobody had measured this workload on splits of real size.
So two pilots came first, on 30 virtual machines of two cores: 11, 6, 4, 3, 2, 2 and 2 a site. Each is one run, with 240 shippers, a site that is dark for half an hour of the model's day, and a node that is killed 4 s into the night.
The links were 12 to 151 Mbps, and twice that until 21:30. The machines' tunnels and the measuring scripts took about a fifth of the cores, and their hosts withheld another tenth.

    spread_warehouse_plan.py NIGHT machines.txt --seed 613207 --slots 2 --lift 2 --hour-s 60 --earlier-day-s 20 FLAGS

| | First, at 2bac064f | Second, at 2b55dc21 |
|---|---|---|
| `FLAGS`, and the policy | `--scale 150`; `--copies auto` | `--scale 120 --links-s 192 --earlier 1`; also `--slice-disk 1TiB` |
| The last day's rows; its Parquet | 645 million; 28.6 GB | 516 million; 22.9 GB |
| **The night, from when the last log was due** | **350 s** | **199 s** |
| Outputs that were right | 62 of 62 | 66 of 66 |
| The links' bound for a cold night | 187 s | 149 s |
| CPU of tasks and nodes; that over the cores | 9,330 s; 156 s | 5,630 s; 94 s |
| On the links at night; by day | 36.8 GB; 83 GB | 6.2 GB; 61 GB |
| Files written inside the sites, over the input; fetched | 16.3; 9.2 | 14.5; 9.3 |
| Predicted beforehand, from a recording of 0.1 GB | 432 s (+23%); 17 GB | 377 s (+89%); 16 GB |
| Simulated afterwards, from its own tasks | | 164 s (-18%); 8.9 GB |
| Core-hours | 41 | 23 |

**The two differ in too much for their ratio to be any one change's gain.** Each day also began about two minutes late on purpose, so their loads' times mean nothing.

- **A first try hung.** Every machine's folder has the same path, and lacks the others' files, so the loader took it for a folder that Spark had written again. The rehearsal had a folder for each host. Shippers now say `--append`, as the refusal advises.
- **In the first pilot the copies did not fit.** The default cap is a fifth of the disks, and Mumbai reached it first, with 1.6 times its share of the homes. All copies then gave up rows, and `stg_scans` alone sent 10.7 GB. [Homes now follow the cores](homes-by-cores.md), and the later runs raise the cap.
- **The nodes' own CPU goes with the bytes of files.** In a profile of all 30, reading and writing took 41%, SHA-256 14%, and TLS's cipher 7%. Decisions took under 3%.
- **A second key was given up before the night.** The last day has eight times the earlier day's rows, so the key's share of the loaded bytes fell. That is the harness's doing. In the second pilot `shipments` lost its copy by shipment in the day's last two hours.

### Where the second pilot's time went

The limit is the CPU time over the cores, since the links' bound for this warm night is 9 s. **The night took 2.1 times that.** The CPU time itself is no floor: DuckDB alone would need far less.

| Time and limits |  |
| --- | --- |
| **The run,** with 66 jobs on 30 nodes, s | 201.0 |
| CPU of tasks and nodes, s | 5,644.7 |
| That over the 60 cores, s | 94.1 |
| Pieces, parts and probes between sites, MB | 6,147.6 |
| Sending from chicago to lagos: s; MB | 65.4; 331.7 |
| Sending from hamburg to osaka: s; MB | 48.5; 86.0 |
| Sending from chicago to mumbai: s; MB | 48.0; 176.1 |

| Seconds until nodes had ended their last task | Half | 90% | The last | Which was | Tasks | CPU s | MB sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Map | 192.4 | 198.4 | 198.4 | sydney/1 | 10,950 | 1,289.6 | 0.0 |
| Combine | 194.5 | 198.6 | 198.7 | santiago/0 | 3,912 | 471.0 | 0.0 |
| Transfer between sites | 197.6 | 198.7 | 198.8 | osaka/2 | 28,589 | 0.0 | 4,623.8 |
| Reduce | 197.4 | 198.1 | 198.7 | chicago/5 | 4,092 | 490.0 | 0.0 |
| Second copy | 186.6 | 198.8 | 198.9 | chicago/4 | 15,337 | 1,405.0 | 1,035.8 |
| Publish | 188.1 | 198.8 | 198.8 | chicago/2 | 1,437 | 0.0 | 0.0 |
| Work done ahead | 124.3 | 124.6 | 124.7 | hamburg/9 | 4,062 | 0.0 | 0.0 |

| Requests | Count | Median, s | 99th percentile, s |
| --- | --- | --- | --- |
| A job, from its first driver to its publishing | 66 | 16.921 | 193.662 |
| A call to the ledger | 108,414 | 0.010 | 0.299 |

| Share of the time | The first 180.9 s | The last 20.1 s |
| --- | --- | --- |
| Cores: in tasks | 31.1% | 23.2% |
| Cores: in nodes, which send, fetch, hash and decide | 17.4% | 8.1% |
| Cores: in all else: the ledger, planners, clients, other programs | 24.1% | 15.3% |
| Cores: withheld by the host | 8.0% | 4.9% |
| Cores: waiting for a disk | 0.7% | 0.2% |
| Cores: idle | 18.8% | 48.3% |
| Slots: fetching a task's input | 19.0% | 3.5% |
| Slots: running a task | 56.0% | 32.2% |
| Slots: storing its output | 4.2% | 0.8% |
| Slots: idle, with no work ready at the site | 20.0% | 62.6% |
| Slots: idle, while work waited | 0.7% | 0.1% |
| Slots: between tasks, waiting for the lead (the rest) | 0.0% | 0.8% |
| Links: nothing to send | 88.8% | 94.4% |
| Links: sending at the pace | 10.4% | 5.3% |
| Links: waiting for acknowledgements | 0.5% | 0.1% |
| Links: waiting for the receiver | 0.0% | 0.0% |
| Links: sockets full | 0.0% | 0.0% |
| Links: the sender busy | 0.4% | 0.1% |
| Links: no connection | 0.0% | 0.0% |

| The last jobs | Began | Last map; transfer; reduce | Ended | MB sent | Longest task | Tasks stopped or failed |
| --- | --- | --- | --- | --- | --- | --- |
| mart_undelivered | 5.6 | 198.4; 198.8; 198.7 | 199.2 | 315.5 | send of 0.1 MB, mumbai/2 to hamburg, 3.6 s | 319 send, 9 map, 1 reuse |
| dim_parcels | 4.6 | 177.4; 179.3; 185.7 | 188.7 | 81.5 | unpack of 30.1 MB, hamburg/4, 3.2 s | 273 send |
| new_2_0 | 6.1 | 174.2; 177.8; 177.9 | 179.2 | 648.0 | send of 1.8 MB, chicago/5 to mumbai, 8.1 s | 347 send, 4 map, 1 reduce |
| new_2_1 | 6.2 | 174.9; 175.4; 175.3 | 175.8 | 161.0 | combine of 10.0 MB, chicago/0, 2.0 s | 168 send, 7 map, 1 combine |
| fct_journeys | 4.3 | 154.7; 163.8; 169.3 | 173.8 | 0.7 | unpack of 54.6 MB, osaka/0, 3.3 s | 92 send, 1 map, 1 combine |
| mart_hot_sensors | 4.9 | 163.6; 164.3; 164.4 | 166.3 | 0.7 | unpack of 30.9 MB, osaka/3, 1.0 s | 40 send, 1 unpack |

**Why the last were last.** Until 160 s the large sites' machines were over 80% busy, with the tunnels. The chain from `stg_scans` then had 53 s left, on cores that were half idle.

| What stands in the way | Measured | What to try |
|---|---|---|
| A twin unpacks against whole parts | Unpacking took 1,000 of the tasks' 3,700 CPU seconds. `fct_sensors` and `cold_chain` each read 33 to 35 GB for a copy of 14 GB, since 290 groups each take all parts of their range | Fetch only the group's rows |
| Slices are mapped and sorted again, though they lie sorted at home | 1,300 CPU seconds of maps, and 14 times the input in files | One task for each range, from slices to part |
| The chain's head does not go first | `stg_scans` had mapped at 42 s, but its groups were reduced from 56 to 131 s, among jobs that nothing waited for. I did not trace why | See whether the router holds its groups back for the sites' queues |
| Jobs that no copy serves | `mart_wrong_amounts`, `gateways` and `new_2_0` sent 2.3 of 5.7 GB | A second key for staging tables |

## The run on 250 machines

The pilots could not say whether leads, logs and gateways keep up with 250 machines and 2,000 shippers. The simulator predicted 204 s, 54 GB and 46,700 CPU seconds for the night, and has no loads' traffic.

    spread_warehouse_plan.py NIGHT machines.txt --seed 770452 --scale 1000 --links-s 400 --slots 2 --lift 3 --hour-s 100 --earlier-day-s 20 --earlier 1

The commit was 0f11a006, on machines of two cores: 100, 50, 37, 25, 18, 12 and 8 a site. The day has 4.3 billion rows in 190 GB of Parquet, which is 0.5 to 0.8 TB as text. A terabyte did not fit the disks.
The links were 65 to 788 Mbps, or 3 MB/s for each slot. The reference night has 0.4, which would have cost too much. The run cost 279 core-hours, of which starting took 39 and the oracle 57.

### The day failed

An hour lasted 33 s, so Hamburg got 24 loads a second, 500 of them at the same instant of each hour. That is a hundred times the pace of a real day with these shippers, but the target is 300 a second over seven sites, or 120 there.

| Site | Machines | Loads done by hour 22, for each machine | Seconds late: median; slowest 1% | Commands that failed |
|---|---|---|---|---|
| Hamburg | 100 | **83** | 14; **436** | **2,163** |
| Chicago | 50 | 179 | 7.8; 26 | 0 |
| Osaka | 37 | 179 | 6.7; 28 | 0 |
| The other four | 25 to 8 | 179 or 180 | 4.5 to 6.2; 16 to 25 | 0 |

**First wall: a storm of handshakes at the lead.** Its machine had no idle time from the start: the node had about half a core, and the tunnel, the measuring script and the host had the rest.
From five minutes into the day, up to 500 TLS handshakes a second ended with the caller hanging up, and they took 68% of the node's CPU. Most failed loads had timed out in `site.Locate`, which asks the lead where a load's splits are.

The lead then stood aside, and wrongly blamed its firewall. The storm moved to the next lead, which did the same two minutes later. So it is no fault of one machine. The two logged 165,000 failed handshakes, and the storm ended as soon as the loaders were stopped.

**Which callers make those connections was not traced.** My first guess was that a slow dial tries more paths, but `pathsInside` rules that out. These are suspects, by reading:

- Calls between nodes use HTTP/1.1 with no cap on connections. Each concurrent call dials, one that times out closes its connection, and only eight are kept for reuse.
- `confirm` asks the lead up to 55 times for each load, and all of a site's loaders go through the few nodes of its profile.
- Nothing limits how many loads a site takes at once, so each retry adds to the queue that made it fail.

`mesh/ask.go` already keeps elections from doing this, with one question at a time for each node. A test should count the handshakes that a slow lead gets from a fixed number of callers.

**Second wall: a load reads the lists of its partitions' other loads.** To reach the night anyway, I stopped the shippers, and had each machine load the rest of its day with one command for each table.
The smaller tables took about 80 s on the two machines that I read. After over three minutes, 96 of Hamburg's 100 machines had not loaded `readings`, whose partitions had thousands of small loads. The one error that I read was a timeout in reading another load's list of splits.
`braid doctor` timed out in the same way at three sites. I gave the machines back then, so **no answer of this run was checked.**

### Tracing the storm

The question was who makes those connections, and 66 machines of one core seemed enough to ask it. Sixty were one site. They played only the day's loads, at `--scale 12`, on unshaped links and with no copies, and began ten minutes behind, so that 480 loaders ran without a pause. It cost 9 core-hours.

**The storm did not come,** even with three busy loops beside the lead. The loads slowed, and about 30 commands failed, but the lead had no failed handshake. So the loaders alone do not cause it. It may need 100 nodes, files of real size, the copies' jobs, or callers from other sites. The run did show three things:

- **The measuring script is part of the load.** `spread.py watch` took 37 to 65% of a core on nodes with many connections, and 27 to 34% on the large run's lead. Without it the site took 29 loads a second, and with it 19. The large run's collapse might not have come without it. Make it cheaper before the next run.
- **Three machines set a site's rate.** The ledger's voter, the lead and a member of the site's log had no idle time, though braid's own process had under a third of the core on each. The profile's other six nodes were 19 to 42% idle, and most of the rest about 80%.
- **A load waits for the ledger's voter.** On one of the profile's nodes, 21 goroutines were reading a table's history or another load's list of files from the ledger, or were waiting their turn to. That fits the second wall.

### The first night, which did finish

It is cold, has an eighth of the rows, and ran at three times the links' rates. Its last loads were 44 s late at Hamburg, where the pilots' were 9 s late. So it shows mostly what coordination costs: it took 6.2 times its CPU time over the cores.

| Time and limits |  |
| --- | --- |
| **The run,** with 60 jobs on 250 nodes, s | 160.0 |
| CPU of tasks and nodes, s | 12,986.3 |
| That over the 500 cores, s | 26.0 |
| Pieces, parts and probes between sites, MB | 69,823.1 |
| Sending from hamburg to sydney: s; MB | 241.7; 5,086.4 |
| Sending from mumbai to santiago: s; MB | 203.1; 2,960.7 |
| Sending from chicago to lagos: s; MB | 196.4; 4,134.6 |

| Seconds until nodes had ended their last task | Half | 90% | The last | Which was | Tasks | CPU s | MB sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Map | 155.4 | 155.7 | 158.3 | hamburg/59 | 15,038 | 2,104.9 | 0.0 |
| Combine | 156.9 | 157.1 | 158.3 | hamburg/46 | 14,160 | 1,389.9 | 0.0 |
| Transfer between sites | 157.4 | 157.8 | 158.5 | sydney/2 | 74,206 | 0.0 | 35,275.2 |
| Reduce | 157.4 | 157.6 | 158.4 | hamburg/4 | 9,717 | 1,062.5 | 0.0 |
| Second copy | 152.0 | 152.5 | 158.7 | chicago/29 | 38,100 | 1,254.9 | 20,077.1 |
| Publish | 153.6 | 153.6 | 158.6 | chicago/11 | 5,276 | 0.0 | 0.0 |
| Work done ahead | 159.9 | 160.0 | 160.0 | hamburg/87 | 30,191 | 855.6 | 5,861.1 |

| Requests | Count | Median, s | 99th percentile, s |
| --- | --- | --- | --- |
| A job, from its first driver to its publishing | 60 | 80.354 | 151.775 |
| A call to the ledger | 253,240 | 0.016 | 2.313 |

| Share of the time | The first 144.0 s | The last 16.0 s |
| --- | --- | --- |
| Cores: in tasks | 8.2% | 8.5% |
| Cores: in nodes, which send, fetch, hash and decide | 8.1% | 5.0% |
| Cores: in all else: the ledger, planners, clients, other programs | 16.1% | 11.0% |
| Cores: withheld by the host | 4.5% | 3.5% |
| Cores: waiting for a disk | 0.2% | 0.1% |
| Cores: idle | 62.8% | 72.0% |
| Slots: fetching a task's input | 10.0% | 5.1% |
| Slots: running a task | 13.1% | 10.1% |
| Slots: storing its output | 1.0% | 0.5% |
| Slots: idle, with no work ready at the site | 71.7% | 82.5% |
| Slots: idle, while work waited | 1.3% | 0.6% |
| Slots: between tasks, waiting for the lead (the rest) | 2.8% | 1.2% |
| Links: nothing to send | 68.6% | 94.8% |
| Links: sending at the pace | 24.9% | 4.7% |
| Links: waiting for acknowledgements | 3.0% | 0.2% |
| Links: waiting for the receiver | 0.0% | 0.0% |
| Links: sockets full | 1.0% | 0.0% |
| Links: the sender busy | 2.4% | 0.2% |
| Links: no connection | 0.2% | 0.0% |

| The last jobs | Began | Last map; transfer; reduce | Ended | MB sent | Longest task | Tasks stopped or failed |
| --- | --- | --- | --- | --- | --- | --- |
| mart_undelivered | 7.1 | 158.3; 158.5; 158.4 | 158.9 | 237.1 | combine of 4.8 MB, hamburg/1, 1.3 s | 74 send |
| fct_card_days | 148.9 | 150.0; 152.2; 152.4 | 155.6 | 624.9 | send of 0.4 MB, hamburg/78 to osaka, 1.2 s | 89 send |
| dim_parcels | 5.6 | 145.2; 147.7; 148.0 | 154.0 | 1,404.3 | reduce of 2.6 MB, hamburg/78, 2.8 s | 321 send |
| fct_journeys | 4.9 | 124.3; 134.2; 134.9 | 136.3 | 6,663.8 | send of 11.9 MB, chicago/16 to lagos, 3.7 s | 497 send, 2 pack, 2 reduce, 1 unpack |
| mart_top_cards | 8.6 | 134.7; 135.1; 135.0 | 135.4 | 0.0 | map of 3.2 MB, hamburg/68, 0.4 s |  |
| mart_card_habits | 8.0 | 130.9; 131.8; 132.1 | 133.8 | 2.0 | map of 6.8 MB, hamburg/78, 2.5 s | 32 send |

**Why the last were last.** The machines mostly waited: first for Hamburg's loads and seals, and then for each other along the chain. The ledger and the sites' logs took 1,600 calls a second, and the slowest 1% of those took over 2.3 s.

## What the 60 TB night should take

This is all computed. The simulator enlarges the second pilot's recording, and predicts [25 to over 100 minutes](simulated-day.md#from-a-recording-on-separate-machines). It has no model of loads, so it assumes that both walls above are gone.
