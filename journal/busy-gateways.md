# Filling a fast link from a busy machine

**Conclusion.** On one machine, a busy gateway is short of processor time, and its pacer is not misled. So tasks now run at nice 5, and a site has a gateway for each
of its links. Beside four busy processes on four cores, a link of 1 Gbps is then 96% full, and one of 1.5 Gbps 89%. The target is 85%. **On separate machines it is
still missed: [49% before these changes, and 36% after](terabyte-night.md).**

**Problem.** In the first night of 1 TB, links of over 1 Gbps carried 38% of their rate while data waited. We suspected that the pacer took its own wait for a processor for a queue on the link.

**Method.** `taskset -c 0-3 go test ./internal/run/wan -run - -bench LinkBusy -benchtime 1x`, as root. Both ends share one process, which so does the work of a gateway with one link out and one in.
The lab's delay line takes its time from the same four cores. Other cores of the machine were heavily loaded. The cells are goodput in percent, one figure for each run, at a round trip of 186 ms.

| Beside the link | 1 Gbps | 1.5 Gbps | 1.5 Gbps, with receive timestamps |
|---|---|---|---|
| nothing | 96, 96, 96 | | 92, 95, 90 |
| four busy processes, as before | 95, 95, 96 | 52, 86, 80 | 82, 76, 78 |
| three: one core is kept free | | | 80, 83, 88 |
| **four at nice 5** (`58206a9`) | 96, 96, 96 | 85, 89, 89 | 90, 95, 82 |
| four at nice 10 | | | 91, 84, 85 |

The older figure of 28 to 40% at 1 Gbps came from `BenchmarkLinkFull`, which floods both directions and also makes and hashes each parcel. That is over three times this work, so it is no "before" for this table.

**What a link costs.** Sending a gigabyte and receiving one take 6 to 9 processor seconds together, so 1.5 Gbps each way needs 1.3 cores. That leaves out fetching the parcels from the site's other nodes.
At 2 Gbps beside four busy processes the link gave 66 and 73%. The trace shows why: the one goroutine that hashes and writes arrivals fell behind, until the receiver's 256 MB of waiting batches were full.

**Options.**

1. *Time pings by the kernel's receive timestamps,* and date them as they leave (`c834b9e`, taken out in `2dba783`). Besides the last column, it gave 76, 77 and 80% against 76, 76 and 75% at 400 Mbps beside twelve busy
   processes, with longer round trips for others. With the node itself hashing in bursts it gave 89, 81, 88 and 89% against 77, 86, 92 and 91%. None of that is beyond the spread.
2. *Keep a core free.* It gained no more than nice did, and wastes a quarter of the machine whenever the link rests. It was measured in the benchmark only, and not built into the scheduler.
3. **Run tasks at nice 5.** The node's threads then have three times a task's weight, and tasks still get every idle cycle. Nice 10 was no better. It costs no memory. On a machine that is shared with other programs
   outside a control group, braid's tasks now also give way to those.
4. **A gateway for each link** (`903826a`). A site had four gateways for six links each way, and a link stayed with the node that first got it, which favoured the nodes that started first. In the second night of 1 TB,
   Hamburg's link of 1,457 Mbps shared its gateway with another. A site now has a gateway for each other site, from four to twelve. An idle link moves, at either end, when that evens them out. The price is a new
   handshake when the set of gateways changes. Tests show the spreading; its gain in time has not been measured.
5. *One link over several gateways.* Not built. One busy machine of four cores carries 1.5 Gbps each way, which is about the fastest link of the reference night. Two senders would lose the
   [one queue and one pacer](carrying.md) that order a link's parcels and measure its rate. Links of 2 Gbps and more on such machines would need it, or a receiver that hashes several files at once.

**What is left.** In the second night of 1 TB (`8a116cb`, before options 3 and 4), links under 470 Mbps were mostly 80 to 100% full while data waited, and those over 1 Gbps 40 to 56%. The log of Hamburg's fastest link shows traffic
in bursts of a few seconds, and delays that leap to 20 to 130 ms. At several such leaps the pacer's rate fell to less than half, and took seconds to climb back, with 5 to 12 ms of delay still passing for a queue. The benchmark above
does not reproduce that, and the log cannot say whether the delay arose in the gateways or in the network between them. If the figure stays low, try there first option 1 again, and then a target delay that grows with the rate,
whose [danger to slow links on a shared uplink](pacing.md) must be measured with it.
