# `warehouse` on separate machines

**The scripts are rehearsed on one machine. The run itself has not been made.**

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

## A pilot first

A run costs its CPU time divided by how busy the cores are, however many machines share it. Nobody has measured the CPU time of a row of this workload on splits of real size.
So a pilot on 30 machines of two cores, with as many rows for each core as the full run, is to answer: what does a unit of scale cost by day and by night, and so which scale and rates can 300 core-hours buy?

The pilots cannot say whether leads, drivers, sites' logs and gateways keep up with 250 machines and 2,000 shippers. That takes the run itself.
The simulator predicts 204 s, 54 GB on the links and 46,700 CPU seconds for it.
