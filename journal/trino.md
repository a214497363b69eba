# Braid against Trino, with enough cores

**Problem.** The README compared braid with ClickHouse 18, which is old. The only run of Trino had six JVMs on five crowded cores, where they spent most of their CPU outside tasks.

## Method

TPC-H at scale 5, at 20801045, on a quiet machine of 32 cores (AMD EPYC) and 128 GiB. Six sites have Zipfian shares of the orders, and the largest has the other tables. Links have 40 to 200 Mbps, and round trips of 100 to 200 ms.
Each site has 4 slots, and the largest 6. Queries run one at a time, and each answer is compared with plain DuckDB's. Bytes are the kernel's counts, with all control traffic.

    bench/rivals/tpc.py tpch --scale 5 --cores 4 --data h
    bench/rivals/trino_guest.py h --home trino

Braid ran each query once, without slices, on three fresh clusters that each took a third of the suite. Its time includes storing the output at two sites.
Trino 476 is one cluster with a server at each site, which reads only that site's files. It has full statistics, zstd exchanges, large dynamic filters, heaps of 5.4 to 10 GB, and no limit on its cores. It stores no output.

## What went wrong first

Trino was given 185 s for each third, to start, analyse the tables and make three passes. That was too little, and the traceback of the interruption hid the figures that it had printed. So the two engines were not run in turns.

## Results

| Query | Braid, s | MB | CPU, s |
|---|---|---|---|
| 1 | 2.28 | 0.18 | 6.74 |
| 2 | 1.75 | 0.30 | 1.86 |
| 3 | 5.57 | 7.31 | 11.15 |
| 4 | 3.49 | 2.52 | 5.09 |
| 5 | 3.09 | 2.63 | 4.53 |
| 6 | 1.77 | 0.15 | 2.19 |
| 7 | 4.86 | 2.64 | 11.40 |
| 8 | 4.19 | 1.97 | 11.31 |
| 9 | 6.39 | 68.25 | 23.02 |
| 10 | 6.72 | 35.38 | 12.85 |
| 11 | 1.56 | 0.16 | 1.36 |
| 12 | 3.10 | 1.33 | 3.58 |
| 13 | 2.57 | 0.60 | 4.05 |
| 14 | 2.60 | 2.57 | 3.54 |
| 15 | 3.08 | 1.44 | 3.32 |
| 16 | 2.15 | 2.14 | 3.22 |
| 17 | 2.09 | 0.34 | 4.77 |
| 18 | 5.75 | 18.06 | 16.38 |
| 19 | 1.54 | 0.17 | 2.76 |
| 20 | 1.89 | 0.55 | 2.86 |
| 21 | 7.66 | 21.13 | 15.25 |
| 22 | 2.40 | 0.87 | 2.35 |
| **All** | **76.5** | **171** | **154** |

All 22 of braid's answers were right. Trino has no figure from this machine yet.
