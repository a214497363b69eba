# The storm of handshakes

**Conclusion.** A lead that fell behind was given more to do, in three ways: callers began a new handshake whenever one was slow, each call that timed out closed its connection, and each load had the lead ask every node.
All three are gone. With 100 nodes, 800 shippers and a starved lead, the old code failed 11 to 954 commands and 5,700 to 13,300 handshakes. The new code failed no command, and at most 7 handshakes.
**A thousand nodes did not start on five cores. Six hundred did,** with 1,000 shippers, a copy and nine faults, and every answer was right.

## The problem

[On 250 machines](warehouse-at-size.md#the-day-failed), the lead of 100 spent 68% of its CPU on up to 500 abandoned handshakes a second. It stood aside, and the storm followed to the next lead.
The old log did not name the callers, so this table is from reading the code. The rates are computed, for 100 nodes and a lead that answers too late.

| Caller | Its patience | What a timeout did | Handshakes a second |
|---|---|---|---|
| The search for a member of the ledger, and of the site's log; each greets the lead once the member is slow | 1 s | Closed the connection | up to 100 |
| A worker's stream | 2 s | Gave up the handshake, and began another | 50 |
| A follower's stream | 2.5 s or more | The same | up to 40 |
| A commit's `site.Locate` | 4 s | Closed the connection, and the loader sent the commit again | 200 for 800 loaders |
| Renewals: two for each load that has lasted 5 s | 5 s | Closed the connection | up to 320 |
| Loaders, since the profile named the lead | 2 s | Gave up the handshake | about 50 |

Go's transport also dials for each request that finds no idle connection, and finishes that dial after the request has ended.
A `site.Locate` of a new load cost the lead a question to all 100 nodes, and waited for the slowest. So the cost of a load grew with the site, which fits that sites of 50 kept up.

## What was built

| Change | Where |
|---|---|
| At most two dials are under way to one service of a neighbour, and eight to another site's node. One that has connected runs to its end, and the next caller takes it over | `mesh/handshakes.go` |
| A request that ends, as on a connection that came free, leaves the queue of dials. Inside a site, a call that times out keeps its connection for the late answer. A node keeps up to 512 idle connections, where 64 were fewer than a site has nodes | `mesh/pool.go` |
| A node that has served a neighbour since its last check does not blame its port | `mesh/selfcheck.go` |
| One line in ten seconds counts the failed handshakes, by address and by service | `mesh/failed_handshakes.go` |
| A commit asks the node to which each split was dealt, which `Split.Home` names. It asks the lead only for what is not there, at most 7 times where it was 55 | `deal/check.go`, `service/load_confirm.go` |
| A node has one renewal under way at the lead, for all of its loads | `keep/renew.go` |
| A node takes 16 loads of a table through each step at a time. A load's time limits begin after that queue | `service/load_queue.go` |
| A large site's profile names 16 nodes, and leaves out the first seven by name | `node/profile_nodes.go` |
| A client has one handshake at a time with a node, which serves a later try if it is too slow for this one. Its pauses have jitter | `client/transport.go` |

## Options that were not built

None of these was measured.

| Option | Why not |
|---|---|
| HTTP/2 for calls | A timeout would cost no connection. But a dead connection would then need pings, on every pair of nodes and over the links, and one large answer would hold up the rest |
| `MaxConnsPerHost` between nodes | It counts connections and not handshakes, so long calls would block short ones, and two nodes that call each other could deadlock. The client uses it, since it speaks HTTP/2 |
| Resuming TLS sessions | It makes a handshake cheaper and does not bound their number. A resumed session must also be checked against removals |
| Backoff at each caller | There are dozens of callers, and the next one would lack it. One rule in `Dial` covers gRPC, etcd's peers, streams and other sites' calls too |
| A rate limit on dials | It would delay every failover. With a fixed number under way, the rate falls by itself as the node slows |
| Refusing loads beyond a limit | A refusal uses up the loader's patience, and so fails sound loads |

Two dialers stay outside the queue. The links' carrier paces its own dials, and each check of health has one question at a time to each of a few neighbours.

## Measurements

`bench/ingest/storm.py` runs a site of 100 node processes on four cores, and 800 shippers that load without a pause for 40 s. The lead shares a fifth core with busy loops.
All log at debug level, the machine's other cores were busy, and each row is one run. The four cores bind the loads' rate, so a load takes over 15 s at best. Before is main as it was before this day's work.

| Code | Busy loops | Loads; in seconds | Median; slowest 1%, s | Failed commands | Failed handshakes | Connections |
|---|---|---|---|---|---|---|
| Before | 10 | 1,699; 62 | 23; 30 | 0 | 2 | 8,777 |
| Before | 40 | 1,000; 57 | 38; 49 | **11** | **5,679** | 30,520 |
| Before, again | 40 | 518; 129 | 63; 86 | **954**, and 509 files were never loaded | **13,314** | 45,728 |
| `ddb92f0b`, which reads lists without the lead | 40 | 1,370; 71 | 29; 41 | 0 | 2,070 | 12,947 |
| That, and only the changes in `mesh` | 40 | 1,941; 58 | 16; 34 | 0 | 2 | 4,311 |
| That, and only the changes to loads and profiles | 40 | 1,436; 67 | 25; 29 | 0 | 3 | 5,971 |
| Both, `7555757f` | 40 | 1,585; 62 | 22; 26 | 0 | 5 | 3,775 |
| With the client's change, `ba9c6b1e` | 40 | 1,401; 65 | 26; 28 | 0 | 4 | 3,607 |
| Before | 100 | 867; 104 | 41; 56 | **193** | **6,096** | 25,283 |
| Only the changes in `mesh` | 100 | 1,572; 72 | 24; 39 | 0 | 746, of which 668 were loaders' | 9,894 |
| `ba9c6b1e` | 100 | 1,542; 74 | 22; 35 | 0 | 7 | 4,487 |

The table's count and sum were right after every run but the one that left files unloaded, which could not be checked.

- **Either half ends the storm here.** The changes to loads, renewals, the queue and the profile were not measured apart.
- **The changes in `mesh` alone gave the most loads,** 34 a second against 21 to 26 with everything. That may be noise. It may also be a real cost of sixteen entry nodes, which each mirror the table, on cores that all nodes share. It was not traced.
- With 100 loops the new lead, at a twentieth of a core, still lost its followers once, and they came back.
- **The client's change by itself:** one node beside 8 loops, with 1,000 shippers, had 191 failed handshakes without it and none with it. The loads took as long, and none failed either way.

| Test in `mesh/handshakes_test.go` | Before | After |
|---|---|---|
| Handshakes from 50 callers with 10 tries each, while the lead is held: calls; streams | 499; 500 | 2; 2 |
| Handshakes for 60 calls that time out | 61 | 3 |
| Three neighbours' knocks fail while a fourth is served | It stands aside | It stays |

No run on processes made a lead stand aside, before or after. That a full queue of connections failed the knocks on the real machines is a guess.

## Wrong guesses

- **That loaders alone make the storm.** With 10 busy loops the old code was well. The lead must first be late by seconds.
- The first script put each busy loop in a session of its own. The lead then got 0.17 s of CPU in a minute, and was simply replaced, with 448 failed handshakes.
- That `confirm`'s 55 tries were the cost. A sound load needed about one, but that one went to every node.
- My first design let a new dial begin beside an abandoned one. A lead keeps only a worker's latest stream, so the abandoned one would have broken the good one. A caller now takes over first.
- The first version lost `WhenConnected` for `Dial`, which a test of removals caught.
- The site's log is not always on the first nodes by name, since it is founded on those that are up. On real machines the profile named one of its five.

## Many nodes on one machine

`bench/ingest/crowd.py` has seven sites in the proportions of the reference night, 100 ms apart. A table is copied by key, each shipper's file has 200 rows, and a node is killed, paused or wiped every 15 s.
Everything ran on five cores at `7555757f`, with the nodes' disks in memory, so syncs cost nothing. At the end a job that reads the copy must show each confirmed file once, with all its rows.

| Nodes; shippers; seed | A file every | Start | Idle, cores | Loads' median; slowest 1%, s | Jobs, s | Faults | Failed loads | Answers |
|---|---|---|---|---|---|---|---|---|
| 300; 300; 48213 | 60 s, for 60 s | 28 s | 1.6 | 0.15 to 0.40; 0.5 to 0.8, by site | 2.4 to 3.5 | 4 | 0 | right, 305 files |
| **600; 1,000; 27719** | 120 s, for 120 s | 168 s | 2.4 | **23; 46** at the largest site, and 2.9 to 4.7; 7 to 21 at the others | 43 and 53; 6 to 8 afterwards | 9 | 0 | right, 982 files |
| 1,000; 1,000; 90377 | | **never** | | | | | | none |

So each shipper loaded about one file, and the times say little but that the cores were full.
An idle node takes 3 to 4 ms of CPU a second, so a thousand need nearly all of five cores before any work. In the fifth minute 707 were up, leads had changed 161 times, and the run was stopped in the seventh, as the machine's memory was running short.
The start of 600 also failed 10,000 handshakes and changed leads 17 times, but it came to rest by itself. An old binary was not played at these sizes.

## What is still open

- **Elections can still feed an overload of a whole site.** A node that hears no answer asks twice as many nodes, and in the end all. The bound is for each pair of nodes, so that is quadratic. It seems to have kept the thousand from starting. A node that is starved itself should not widen its search.
- A client whose ping is 2 s late still drops its connection, so a starved node can get one handshake in 3 s from each of its clients.
- A load that has held its turn for 3 s lets the next begin, so that one that waits for a dark site holds up no other. The queue therefore bounds the rate, and not strictly the number.
- A node holds more connections than it did: about 1,850 were seen at a site of 100.
- Profiles that were made earlier still name the lead.
