# The lab's network

**Problem.** Every figure of braid's rests on the lab's links. They must have the right rate and delay when the nodes take all the
CPU, share an uplink in both directions, and vanish with the run. The kernel here has no netem, so delay needs a program.

## Where to shape

Earlier trials had shown that shaping at the sender flatters it: its socket is pushed back, so the queue never fills (a loaded round
trip of 220 ms against 400). They shaped at the receiver, on an ifb device. But a site's *outgoing* uplink has no one receiver.

So each site has a router, in a namespace of its own (`4bfaf13`). Forwarded packets have no socket to push back, so plain egress
queues are honest there: links and the outgoing uplink on one device, the incoming uplink on the other. It needs no ifb, and the
delay line sees only what the links let through. I did not build the ifb form again.

One trap: htb gives a class its own rate whatever its parent allows. Links therefore own a share of the uplink, and borrow the rest.

## The delay line

It is a process of its own at nice -20, with a thread for each sending site that moves packets in half-millisecond batches.
Single runs of 7 s, with every link flooded both ways by BBR, at 100 ms:

| Sites, links | Counted on a link, Mbps | Idle round trip, median | The line's cores |
|---|---|---|---|
| 2, 1 Mbps | 0.97 | 101.1 ms | 0.08 |
| 7, 4 Mbps | 3.88 | 100.9 ms | 0.80 |
| 5, 40 Mbps | 39.4 | 100.9 ms | 0.96 |
| 2, 2 Gbps | 2000 | 101.0 ms | 0.78 |
| 4, 40 Mbps, one site on an uplink of 50 | 50.0 out of it; 41.8 of goodput into it | 101.0 ms | 0.63 |
| 5, 40 Mbps, on two cores with 16 busy loops | 39.3 | 112 ms, with the echo at ordinary priority | 0.39 |

The earlier line, at ordinary priority, gave 22 of 40 Mbps when the CPU ran out.

## Nothing outlives a run

Namespaces have no names, only open files. Nodes ask the kernel for SIGKILL at their parent's death, and the delay line and a
shell that removes the folder wait for a pipe to close. This works without root too, which a process namespace around it all would not.

## Wrong guesses

- Lifting the delay was a flag for new packets. A packet that slipped in before the flag blocked all those behind it; a test with
  an hour's delay found that.
- The lab's client checked a site's health by asking for a job by a *name*, which reads every job from the ledger. Bytes before
  time 0 were 8.9 MB on 35 nodes, near the judge's 11 MB. Asking by id (`1ea93e4`), they were 4.5 MB.
