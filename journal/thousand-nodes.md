# A thousand nodes on one machine

**Problem.** Find what grows with the number of nodes before renting machines. The scenario is the benchmark's, with sites of 400,
200, 150, 100, 70, 50 and 30 nodes; the figures are from `report.json`. Other work kept the 32 cores at a load of 16 to 500.

## Idle

| | Before | After `7a7201f` | Target |
|---|---|---|---|
| every node reaches the ledger | 18 s | 24 s | 120 s |
| PSS of a node: mean, most | 20, 131 MB | 21, 183 MB | 60 MB |
| the busiest link | 33 kbit/s | 23 kbit/s | 50 kbit/s |
| bytes on the links before time 0 | **32.8 MB** | 4.4 MB | under about 10 MB |
| the CPU of the lead of 400 nodes | 0.20 cores | 0.22 cores | 1 core |

Two more starts took 14 and 56 s.

**What grew.** With 35 nodes a start had cost 3.7 MB, so each node added about 30 kB, which is a dozen TLS handshakes. Every node whose
own site's ledger member had no leader yet greeted the member and the lead of every other site. That would also have happened at each
election, on links that were full. Now only a site's lead searches abroad, and its nodes take its answer.

## Under load

`night --seed 1 --scale 0.2` on `9e06907`, at a load of 400 to 500: all 200 jobs right, in 77 s, with 6.8 MB before time 0. The busiest
node took 0.27 cores. The time says more about the machine than about braid: so starved, sites changed their leads 24 times,
start-up included.

The first two tries hung for minutes before time 0, and I suspected the nodes, then the kernel. A stack dump showed the lab itself
computing: to find the nodes to rewind, it named every node, for every node, for each of 1,700 events.

## Limits met

A Go process starts threads for the whole machine, and Linux often allows only 32,768 ids. The lab sets each node's GOMAXPROCS to its
slots plus two; the machine then had 10,600 threads in all.
