# What each saving costs, and where it stops paying

**Problem.** The savings were chosen on links of a fortieth of the real speed, by their bytes alone. Each also costs processor time or
stages, and on a fast link those may be dearer than the bytes.

**How it was measured.** `TestCosts` runs a query through the real kernel with a saving and without, and adds up the bytes between sites
and the children's CPU time. The *break-even* is bytes saved over time spent: a site gains while its links give each busy core less than that.

    bench/make.py night DIR --seed 7
    go test ./internal/plan -run Costs -scenario DIR -v -timeout 0

Single runs at `9e19b5a`, on a loaded machine. An earlier run had the same bytes, and times up to 20% apart, so a small difference of two times is rough.

| Saving | Query | MB without | with | CPU s without | with | Break-even, Mbps a core |
|---|---|---|---|---|---|---|
| sieve | disputed-trail | 68.7 | 3.2 | 104 | 12 | any rate |
| copy of a small table | corridors | 9.4 | 0.1 | 21 | 2.6 | any rate |
| [that copy, kept for later jobs](small-tables.md) | | 3.3 | 0.1 | | no task more | any rate |
| sum below a join | stock by service | 19.4 | 4.2 | 21 | 11 | any rate |
| key order | inventory | 11.5 | 0.6 | 17 | 16 | any rate |
| column coding, against the map's quick one | text keys | 121 | 23 | 0.7 | 3.6 | 280 |
| | sensors | 445 | 228 | 1.8 | 10.5 | 200 |
| bar for HAVING | customers | 10.0 | 0.4 | 5.3 | 7.3 | 30 to 38 |
| bar for the top 1,000 | customers | 10.0 | 0.6 | 5.8 | 9.9 | 18 to 27 |
| wide columns last | wrong-amount | 33.6 | 12.0 | 40 | 46 | 29; any rate in the earlier run |
| packed second copy | text keys | 103 | 34 | 0 | 18 | 30 |
| | sensors | 147 | 98 | 0 | 28 | 14 |
| [keys at home](keys-at-home.md), in the lab; removed | scattered-keys | 1,857 | 1,288 | 475 | 600 | 36, but for bytes that nothing waits for |

**At the real speeds all of them pay in CPU.** The reference night's links average 500 Mbps. That is about 1 Mbps a core at Hamburg, with 3,200
cores, and 12 at the smallest site. The lab at `--speed 40` is the opposite case, with 650 Mbps for each of its 32 cores.

## Real runs at `--speed 40`

At `e01e2dd` and a load of about 150; one run each.

| | With | Without |
|---|---|---|
| `joins --seed 12`, without sieves, copies, late columns and early sums | 16.8 s | 23.3 s |
| the top 1,000 of 12 million shipments, four jobs in turn, without bars | 8.3, 4.8, 7.2, 7.8 s; 87 s of CPU | 8.9, 5.2, 5.2, 5.2 s; 77 s |

So the joins' savings still win where the links cost almost nothing: a row that is dropped is not sorted or coded either. Bars do not. They
save 9 MB, which is a tenth of a second, for three more stages.

**Changed** (`34d95f3`). The planner is now told the middle link's rate. Bars and late columns must save two seconds of that link for each
stage, where it had been a fixed 2 MB. The rate is taken once for a job, and rounded to a power of two, so that its plans agree. Until a link has been
measured the old figure holds. Packing went by the rate already: it stops at 33 Mbps a slot.

**Wrong guesses.** I expected every saving with an extra scan to cost CPU, and the sieve saves nine tenths of it. And my first query for the sum below
a join showed no gain, because the planner rightly declined it: a shipment has three scans, and two states are as wide as those.

**Left.** The planner does not know a site's cores. Where links give each core over 30 Mbps and the job is large, a bar is still taken and loses a little.
