# Pacing a link

**Problem.** Links must be full, yet the ledger and small jobs share them. A TCP sender left alone fills the router's
queue, and everything else waits behind it. Placement also needs each link's rate, which nobody configures.

All figures are from `go test ./internal/run/wan -run - -bench Link -benchtime 1x` (root; add `-trace` to watch): two carriers
under TLS on the lab's network, single runs on a machine that others were using. "Full" floods both directions for 20 s.
*Goodput* is parcels' bytes over the link's rate; packet headers and the other direction's acknowledgements leave about 95%
at best, and 92.5% at 1 to 4 Mbps. *Trip* is a 100-byte echo on its own connection, as a multiple of the idle round trip.

## Options, all built (`1e0c8bc`, with the flags `-unpaced` and `-cc`)

Goodput % and trip at the median / 99th percentile, on six lanes or more:

| Link | unpaced Cubic | unpaced BBR | pacer on BBR | pacer on Reno | **pacer on both** |
|---|---|---|---|---|---|
| 1 Mbps, 100 ms | 93, 18.9 / 21.5 | 97, 9.9 / 13.5 | 92, 1.6 / 2.5 | 92, 1.8 / 2.0 | 92, 1.8 / 3.5 |
| 1 Mbps, 600 ms | 90, 3.4 / 4.3 | 86, 2.6 / 3.9 | 91, 1.1 / 1.7 | 92, 1.1 / 1.5 | 93, 1.1 / 1.3 |
| 4 Mbps, 30 ms | 94, 13.5 / 28.9 | 93, 8.3 / 9.3 | 92, 2.0 / 2.4 | 93, 2.0 / 2.2 | 92, 2.0 / 2.2 |
| 4 Mbps, 250 ms | 92, 2.1 / 2.6 | 89, 2.6 / 3.1 | 91, 1.1 / 2.2 | 93, 1.1 / 1.3 | 93, 1.1 / 1.4 |
| 20 Mbps, 120 ms | 93, 1.8 / 2.1 | 91, 2.5 / 8.9 | 93, 1.2 / 2.0 | 94, 1.1 / 1.2 | 94, 1.2 / 1.2 |
| 50 Mbps, 250 ms | 90, 1.3 / 1.4 | 89, 1.7 / 7.7 | 95, 1.1 / 1.2 | 95, 1.1 / 1.4 | 95, 1.1 / 1.2 |
| 50 Mbps, 600 ms | 92, 1.1 / 1.2 | 73, 1.2 / 3.9 | 96, 1.0 / 1.2 | 83, 1.0 / 1.2 | 94, 1.1 / 1.2 |
| 400 Mbps, 100 ms | 92, 1.7 / 2.2 | 87, 2.6 / 3.0 | 95, 1.3 / 1.7 | 96, 1.2 / 1.6 | 96, 1.2 / 1.7 |

A link falls to a fifth, and 8 s later recovers. Seconds to reach 80% again, and goodput over those 8 s:

| Link | unpaced Cubic | unpaced BBR | pacer on BBR | pacer on Reno | **pacer on both** |
|---|---|---|---|---|---|
| 5 Mbps, 120 ms | 1.1, 92 | 0.9, 94 | 1.6, 84 | 1.5, 84 | 1.5, 84 |
| 20 Mbps, 250 ms | 5.8, 59 | 3.0, 49 | 2.0, 78 | 2.5, 73 | 2.0, 78 |
| 50 Mbps, 200 ms | 5.4, 60 | 0.7, 59 | 1.6, 83 | 1.7, 83 | 1.6, 83 |
| 1 Gbps, 100 ms | 8.0, 46 | 0.4, 93 | 0.8, 90 | 0.9, 89 | 0.8, 89 |

The fall itself showed in the rate after 0.1 to 0.7 s.

**Chosen: the pacer, over lanes that alternate BBR and Reno.** Pacing cost next to no goodput, and on most links gained some,
because nothing is dropped. The mix is the weaker finding: Reno alone was slow to recover from a loss at 600 ms, and BBR
alone had the longer tails in the middle of the range, but single runs differ by nearly as much. With 0.5% of packets dropped
at random (a one-line change to the delay line, not kept), the mix gave 90 to 94% from 4 to 400 Mbps, and BBR alone 86 to 93%.

The pacer steers the *one-way* delay of pings to 8 ms and one packet above its floor (since halved: see the ledger, below). A round trip would not do: with both
directions full, each would yield to the other's queue. While a queue stands, the arrival rate is the link's rate, so
the same loop measures the link, and traffic too sparse to make a queue says nothing and changes nothing.

## What went wrong on the way

- **Counting bytes as the receiver reads them** (`0e67ddf`). One lost packet hides everything behind it for a round trip, so
  the flow read 0 and then 143 Mbps on a 50 Mbps link. The pacer chased both, lost more, and got 49% at 600 ms. Adding the bytes
  that the kernel has seen selectively acknowledged gave 93% (`d7d3c7a`). I had expected delay to be the noisy signal. It was the rate.
- **Believing one sample.** Reports that were held up together still made a flow of zero, and then a 6 s climb back. A dip now
  counts only once it has lasted a round trip by both clocks (`731cfbc`).
- **A busy machine looks like a queue.** With twelve spinning processes on the benchmark's two cores, 50 Mbps at 30 ms gave 56%.
  A real queue does not zigzag, so the target now rises with the zigzag: 87% (`1cd2526`).
- **Two gigabits needed nothing special** but more lanes (one for each 1.5 MB in flight): 94.6% each way at 200 ms with
  default socket buffers, trip 1.08 / 1.56. It took 5.1 s to reach 80%.

## Probes

A probe is the same ramp with filler, stopped at the first standing queue. Timing a short burst would be cheaper, but any
token bucket passes a short burst at infinite speed; not built. At `1e0c8bc`:

| Link | 1 Mbps, 100 ms | 4, 250 | 20, 120 | 50, 30 | 50, 250 | 50, 600 | 400, 100 |
|---|---|---|---|---|---|---|---|
| seconds | 0.2 | 1.0 | 0.8 | 0.3 | 1.8 | 4.6 | 1.2 |
| estimate, % of the wire rate | 101 | 95 | 98 | 102 | 96 | 96 | 102 |
| cost, in seconds of the link | 0.6 | 1.3 | 0.7 | 0.3 | 1.1 | 2.5 | 0.6 |

Probing a known link again costs 0.1 to 0.4 s of it. I had guessed a whole second, and built a cheaper way: one short train at 1.8
times the old rate (the commit "Try probing a known link with one short train"). It saved up to two thirds on some links and nothing on
others, and on unchanged links its estimates ran from 74 to 102%, against 92 to 106%. Placement would act on such errors, so it was
taken out. Idle links are instead probed less often the faster they are: every 5 to 20 s, and [since then](less-filler.md) once a minute for a site's faster ones.

**Are they needed?** A fresh cluster knows no rate, and the first seconds of an exchange are placed before traffic has measured any. At the benchmark's speed probes
cost 50 MB, on links that are idle then anyway. At real speed they cost 1,462 MB for joins whose pieces were 45 MB. But links that could all carry a
site's share in 4 s are as good as each other, so a probe now stops at that rate, and a link known to be that fast is not probed again (`9b16714`).
`bench/run joins --speed 40` then put 150 MB on the links.

## Ledger writes on full links: the target is not met yet

On a quiet machine at `85f9713`, one run gave 1.47 at the median and 2.14 at the 99th percentile, with the links 91% used. Beside it the link of 2 Gbps and 200 ms
carried 87.6% of its rate. What follows is older.

`BenchmarkLedger` fills all 42 links of seven sites and times writes at each, against that site's idle median. The target is 2 at the
99th percentile. No quiet machine was to be had: these ran at a load of 95 to 150 on 32 cores, where idle writes alone gave 1.2 to 1.3.

| Links | Median | 99th percentile |
|---|---|---|
| three random draws | 1.5 to 1.7 | 2.7 to 3.0 |
| seed 1, four runs (`16b9908`) | 1.7 to 2.3 | 2.6 to 4.8 |

Load is not the whole cause. A full link added 20 to 30 ms to a round trip at 6 Mbps and above, but 48 ms at 2 Mbps and 80 ms at 1 Mbps,
where a batch of two packets alone takes 24 ms. Seed 1 has 1 Mbps links of 35 to 77 ms, and an idle write there takes only 70 to 220 ms.

Two changes ran beside it on seed 1 (not kept). A target of 5 ms and 500 bytes changed nothing: 3.4 against 3.4. With batches of one
packet as well it gave 2.3, and goodput fell from 90.3 to 88.6%; but that run's idle writes were slower too, which flatters the ratio.

**A second try** (`458b7b4`), again without a quiet machine. On single links, side by side at a load of 175, the trip at the median and the goodput:

| Target, and least batch | 1 Mbps, 100 ms | 4 Mbps, 30 ms | 50 Mbps, 30 ms | 50 Mbps, 600 ms |
|---|---|---|---|---|
| 8 ms and 1,500 bytes, two packets | 1.79, 92% | 2.01, 92% | 1.94, 93% | 1.07, 86% |
| the same, one packet | 1.57, 91% | 1.96, 90% | | |
| 4 ms and 750 bytes, one packet | 1.37, 89% | 1.61, 90% | 1.74, 93% | 1.03, 93% |
| 2 ms and 400 bytes, one packet, half the allowance for noise | 1.31, 89% | 1.45, 90% | 1.54, 94% | 1.03, 91% |

I had expected a shorter queue to cost goodput, and up to 50 Mbps it costs none; single packets cost 2%. What limits it is the model in `pacer_test.go`: with
fewer than 1,000 bytes in the target, links no longer share an uplink fairly. **Chosen: 4 ms and 1,000 bytes, and single packets only under 2.3 Mbps.**
It then gave 90% at 1 Mbps and 600 ms, and 93% at 4 Mbps and at 400.

At 2 Gbps, with the processors overloaded, it gave 47 and 29% where the old target gave 66 and 36%. A target that grows with the rate would mend that, but a fast link would
then starve a slow one in a queue that they share. Instead the allowance for noise went from twice the zigzag to three times (`1faccd8`); four times had matched the old target under that load.

The ledger's own figure shows no gain that can be told from the noise: a 99th percentile of 2.2 and 2.8 before (at loads of 45 and 150), and 3.3 after (at 150).
It also depends on where the ledger's leader happens to be, since an idle write at one site took 52 ms in some runs and 130 ms in others.

## A longer route: pause, and see whether the delay moves

**Problem.** A route that grows by about the target looks like a healthy queue, so the pacer stays at whatever rate it had backed off to. The test of this had been
[fitted to the code](thousand-machines.md). A wider sweep of the model in `pacer_test.go` (168 mixes of rate, round trip and 2 to 60 ms more) showed worse: the gentle
drain every 40 s, meant to find the floor again, could not empty a delay that was no queue, and cut the rate once more.

**Options.** Taking the delay as the floor after a smaller loss than half was rejected unbuilt: a link that yields its share of an uplink sees the same, and all would raise
their floors in turn. So was draining sooner, since the others fill what one gives up gently. **Chosen: a pause** (`3c21f99`). Once yielding has cost 15%, the link sends nothing
for eight times the queue, and then a ping. A queue shrinks, even one that eight links share, and a route does not. The pause also replaces the drain. It takes 2% of the time at most.

| In the model | Before | After (`8a82394`) |
|---|---|---|
| Worst use of a link in the 30 s after its route grew | 50% | 79% |
| and in the next 30 s | 21% | 80% |
| Queue of six links on an uplink of 4 Mbps, after ten minutes | 468 ms | 20 ms |
| The same on 400 Mbps, with unlike round trips | 172 ms | 10 ms |

The last two were a surprise. Each link that came later took the queue for part of its route, and the drain had never put that right. The test's limit is now 80%, on more routes and for twice as long.

**A wrong first version** forgot its best rate after a pause that proved nothing, and stayed at 63 to 77% in two mixes. It also paused for queues that were plainly draining;
now the delay must be steady, which took `BenchmarkLedger` from 60 pauses to 36. None of those raised a floor.

Every run on shaped links, at loads of 50 to 140. Runs marked * are from before `8a82394`. The differences are within those between runs of one version:

| | Before (`a7dfca9`) | After, with [resending](carrying.md) |
|---|---|---|
| Ledger write on full links, 99th percentile | 2.25, 2.25 | 2.75*, 2.21*, 2.36 |
| 2 Gbps at 200 ms, goodput % | 96, 88, 82, 80 | 90*, 82*, 89, 79 |
| Shared uplink, goodput % and the 5th percentile of shares | 93, 0.78 | 94, 0.33*; 94, 0.72* |
| `bench/run drift --scale 0.5`, seed 2, seconds | 15.9, 20.5, 21.2 | 19.7*, 21.2*, 15.3 |
| seeds 3 and 4 | 29.0 and 40.9 | 29.9* and 41.8 |

## Limits

- In the model, links that share a fast uplink fill it but do not share it evenly: at 400 Mbps the least can get under a tenth of an even share. It was so before the pause too.
- The trip is over twice idle where the round trip is short and the link slow (4 Mbps at 30 ms), since two packets each way
  are already a large part of it, and for a few seconds after a 1 Mbps link's first ramp.
- Against others' traffic that fills the queue regardless, braid yields for 4 s at a time and then takes the longer delay as
  its floor. That was tested only on the model link in `pacer_test.go`, as a change of route.
