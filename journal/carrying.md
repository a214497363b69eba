# One ordered stream of batches over many connections

**Problem.** The design said "parallel HTTP/1.1 connections with resumable transfers". A link's parcels run from 100 bytes to
hundreds of megabytes, and on the benchmark's links a typical one takes about as long as a round trip.

**Options.**

1. *A request for each parcel.* A connection idles for a round trip after each one, so a link needs as many connections as it
   has parcels in flight. They then share the link evenly, which is the opposite of sending in rank order. One large
   parcel is also held to one connection's 4 MiB a round trip. Rejected unbuilt.
2. *Ranges of files over many connections, written where they belong.* No connection waits for another, but the receiver has to
   track holes, read the file back to hash it, and answer "where was I?" with a set of ranges. Rejected unbuilt.
3. *One stream of numbered batches, dealt to the lanes and put back in order.* A batch is 5 ms of sending, and may hold the ends and
   beginnings of several parcels.

**Chosen: 3.** Overtaking is just the choice of the next batch. The receiver hashes as it writes, resuming needs one offset, and a
question ("do you have this?") is ordered after the bytes before it, so its answer is exact. Only a parcel that may be there
already asks, and others use the link meanwhile.

**Its cost** is that one late batch holds up all later ones. The link stays full, since they wait in the receiver's memory, but an urgent
parcel waits too. The worst seen was 2.5 s, after a burst of losses at 600 ms; at 2 Gbps up to 100 MB waited. So the sender
asks the kernel which lane has room in its window, and gives a crowded lane only two packets.

**Failures** (`BenchmarkLinkCut`, 20 Mbps, 200 ms, `0e67ddf`). With only the way back cut, the link was called down after 4.0 s.
It was up 0.4 s after healing, because new attempts overlap and TCP's back-off is never waited for. An idle link cost 4 kbit/s, the
mesh's own traffic included.

**The store** names every file `scratch/<hash>`, and links durable holds as `kept/<owner>/<hash>`. The first plan had only the owners'
names. Two jobs often make the same piece, though, and a task could have been handed the path of the job that was about to be released.
Verifying after every task costs little: SHA-256 read 1.2 GB/s, and the XXH3 digest remembered from that first pass 10.7 GB/s
(`BenchmarkVerify`).

**The cost, seen later.** In one `drift` run (seed 9101, `2c3af94`) a link fell to a fifth, and then one lane trickled for 17 s while
the others kept the link full. Nothing was applied but the trickle, so the link was neither stuck nor slow by any of our measures, and the job
ended 5 s after all its other links. No other of some twenty logged runs had a stall of over 4 s. Starting the session again would throw away all that waits at
the receiver, which on a busy link costs more than it saves.

**The cure** (`b98684f`) is to send it again by another lane. Reports name the first batch that is missing, which made wire version 3, and the sender keeps batches until they
have arrived. One is late when a ping has arrived that left half a second and three round trips after it. Pings wait in the same queue, so a slow link makes nothing late. All that the
lane holds then goes again, and for 10 s it is used only if no other is free. Rejected unbuilt: inferring the batch from the bytes applied, which takes a slow disk for a stuck lane; and
replacing the connection, since a burst of losses would then cost every lane a handshake.

`TestAStuckLaneDoesNotHoldUpItsLink` blocks one connection; without the cure the link stands until its session is ended, 8 s later. In one `drift` run at half scale, seven lanes were called stuck,
all in the links' first seconds, and 23 batches went twice. At 2 Gbps none was. The trickle itself has not recurred, so the cure has not been seen at work on one.
