# Reaching any node when links fail silently

**Problem.** A cut link drops packets without a word. TCP then waits for minutes, and after a 20 s cut it stayed silent for 7 s
more. The ledger, calls and streams should all move to another path within seconds, and none of them should know how.

## Who notices a dead path

1. *Each connection,* by TCP's keep-alive and user timeout (17d34ad).
2. *The leads.* Each listens to one node of every other site, tries others when that falls silent, and after 4.5 s tells
   everyone that the link is down. Every node then breaks its connections over that link, and plans around it (06d6e1d).

Twenty idle connections on one link of 200 ms (`-bench IdleConnections`), one run each:

| | TCP's timers | The leads' notices |
|---|---|---|
| broken after a cut | 4.4 s | 4.5 s |
| idle traffic, each way | 9.7 kbit/s, growing with connections | 2.6 kbit/s |
| a 64 MiB transfer whose reader stops for 20 s | killed | goes on |

**Chosen: 2.** TCP's user timeout cannot tell a slow reader from a dead path. Notices also give every node the whole map, so a
dial needs no search: it takes the fewest sites, and tries other gateways only if the first is slow.

The risk was calling a full link down. With eight unpaced transfers each way on 1 Mbps, that happened 0 times in 90 s
(`-bench SaturatedLink`). The carrier's own connections are left alone all the same.

Seven sites of five processes, 1 Mbps and 200 ms (`-bench SevenSites`, 86155c5). Times are until both leads have a new stream:

| Cut one way | Healed, back to the direct link | A 20 s outage ends | Start-up, a link | Idle, a link |
|---|---|---|---|---|
| 6.5 s | 6.1 s, of which 5 are a deliberate wait | 1.2 s | 7.5 kB | 4.0 kbit/s |

The first figure misses the aim of 5 s: 4.5 s go to being sure, and the rest to three handshakes in a row along the detour.

## The cost of a connection

A handshake with Go's default key exchange took 4,944 bytes on the link, and with X25519 alone 2,520. A cluster of 35 nodes made
about 940 while starting, so the smaller one stays, and `docs/security.md` says what that gives up.

Counting them showed that half came from every node asking every other site where the ledger was. Now only leads ask abroad.

## Compressing streams

All that crossed the links on streams in `night --scale 0.02` (11,667 batches), compressed again in each way:

| | kB | µs a batch | KiB for each encoder |
|---|---|---|---|
| nothing | 3,927 | | |
| zstd, each batch alone | 2,823 | | |
| **zstd, fastest, one window for the stream** | 961 | 11 | 818 |
| zstd, default | 932 | 15 | 1,841 |
| zstd, better | 912 | 21 | 4,721 |
| deflate, level 7 | 900 | 15 | 1,000 |

The shared window is nearly all of the gain. I had guessed that zstd's larger window would beat deflate, and it lost by 6%. That
is 61 kB of the night's 92 MB, so zstd stays for its speed. Inside a site nothing is compressed: 400 encoders would take 320 MB.
