# Lossy, long and fast links

## Loss and distance

**Conclusion.** With [BBR](fitting-the-machine.md#bbr), nothing had to change for either alone. Both together are still slow.

`bench/cliffs/bad_links.py` runs one job on a new cluster of two sites, and checks its answer. The share is of all bytes sent, with headers, in the job's median second, and over the whole job.
These are single runs on five cores of a busy machine.

| Link | MB each way | Horizon | Median | Whole job | Seconds |
|---|---|---|---|---|---|
| 100 Mbps, 150 ms, 0.5% loss | 200 | 4 s | 0.91 | 0.74 | 23.9 |
| 100 Mbps, 600 ms | 200 | 4 s | 0.82, 0.78 | 0.63, 0.63 | 28.0, 28.0 |
| | | 14 round trips | 0.89 | 0.63 | 28.9 |
| 40 Mbps, 600 ms | 120 | 4 s | 0.94 | 0.71 | 36.0 |
| | | 14 round trips | 0.93 | 0.71 | 36.9 |
| 100 Mbps, 600 ms, 0.5% loss | 200 | 14 round trips | 0.53 | 0.50 | 37.2 |

An earlier figure of 0.43 at 600 ms, from shared cores, did not recur. At that distance the first 5 s go to the link's first ramp, and the last 4 s to confirming and publishing.

**Tried and removed: a longer horizon** (the commit "Commit groups further ahead on long links"). The gateway's queue ran dry now and then, so I had the driver commit 14 round trips ahead.
It raised one median, and ended no job sooner.

## Fast links beside busy tasks

**Conclusion.** Beside four busy processes on four cores, a link of 2 Gbps and 186 ms is 85 to 94% full, where it was 78 to 82%. The target is 85%.
With both directions flooded, the same four cores do the work of two gateways and of the lab's delay line. That is 57 to 83% full, where it was 31 to 56%, and **misses the target**.

    taskset -c 0-3 go test ./internal/run/wan -run - -bench 'LinkBusy/(nice-5|both-ways)/2000' -benchtime 1x

| Each adds to the one above | One way, % | CPU s/GB | Both ways, % | CPU s/GB |
|---|---|---|---|---|
| Before | 82, 79, 78 | 6.0, 6.4, 5.4 | 31, 37, 56 | 8.8, 5.9, 4.0 |
| Batches' memory is used again; one write for a batch in place of sixteen; reads of 128 KiB | 83, 87, 94 | 5.5, 5.3, 4.6 | 38, 40, 53 | 7.2, 5.6, 4.8 |
| Files are hashed and written side by side | 85, 88, 88, 94 | 5.2, 5.1, 5.8, 4.9 | 57, 83, 58 | 5.0, 2.8, 4.0 |

The machine's other cores were heavily and unevenly loaded. The last pair with both ways, 56 and 58%, was a tie.

The trace showed why the second change was needed. The receiver's 256 MB of waiting batches stayed full, since one goroutine hashed and wrote them all, and had to share its core.
Afterwards 3 to 140 MB waited. A batch still counts as waiting until it is written, so the bound on memory and the notice of a hung disk are as they were.
A reused buffer may be up to twice its batch. Batches under 64 KiB, which is all of them below 100 Mbps, are written in line and get no read buffer.

**Left.** A cold link stays near 800 Mbps for two seconds, while its later lanes start slowly, and needs 5 s to reach 2 Gbps. A gateway does not give up slots while data waits.
Nothing here ran on separate machines, where [the figure was 36%](busy-gateways.md).
