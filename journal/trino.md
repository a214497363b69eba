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

| Query | Braid, s | MB | CPU, s | Trino, s | MB |
|---|---|---|---|---|---|
| 1 | 2.28 | 0.18 | 6.74 | 2.32 | 0.94 |
| 2 | 1.75 | 0.30 | 1.86 | 5.42 | 5.82 |
| 3 | 5.57 | 7.31 | 11.15 | 7.08 | 30.24 |
| 4 | 3.49 | 2.52 | 5.09 | 7.89 | 65.12 |
| 5 | 3.09 | 2.63 | 4.53 | 7.11 | 17.77 |
| 6 | 1.77 | 0.15 | 2.19 | 1.39 | 0.27 |
| 7 | 4.86 | 2.64 | 11.40 | 6.76 | 12.72 |
| 8 | 4.19 | 1.97 | 11.31 | 8.84 | 28.10 |
| 9 | 6.39 | 68.25 | 23.02 | 8.11 | 94.16 |
| 10 | 6.72 | 35.38 | 12.85 | 6.01 | 22.81 |
| 11 | 1.56 | 0.16 | 1.36 | 4.07 | 2.17 |
| 12 | 3.10 | 1.33 | 3.58 | 5.80 | 8.14 |
| 13 | 2.57 | 0.60 | 4.05 | 5.41 | 32.37 |
| 14 | 2.60 | 2.57 | 3.54 | 4.79 | 13.29 |
| 15 | 3.08 | 1.44 | 3.32 | 4.04 | 13.29 |
| 16 | 2.15 | 2.14 | 3.22 | 5.04 | 13.62 |
| 17 | 2.09 | 0.34 | 4.77 | 5.01 | 2.18 |
| 18 | 5.75 | 18.06 | 16.38 | 5.29 | 51.87 |
| 19 | 1.54 | 0.17 | 2.76 | 2.82 | 13.90 |
| 20 | 1.89 | 0.55 | 2.86 | 6.82 | 5.44 |
| 21 | 7.66 | 21.13 | 15.25 | 8.71 | 104.69 |
| 22 | 2.40 | 0.87 | 2.35 | 3.84 | 5.29 |
| **All** | **76.5** | **171** | **154** | **122.6** | **544** |

Trino then ran the whole suite twice on another such machine, in 139.0 and 122.6 s. The table has the second pass, which took 366 CPU seconds. Every answer of both engines was right.

**Trino took 1.6 times braid's time, and sent 3.2 times its bytes. The target of 3 is missed.** It was faster on queries 6, 10 and 18. Braid's 171 MB miss their target of 30, and queries 9, 10, 18 and 21 send 143 of them. TPC-DS was not run again.
