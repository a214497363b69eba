# M627: A lead that gets only small packets keeps its office, and hangs its site's jobs

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester of network faults found it, with each node in a network namespace of its own. Packets over 1,400 bytes to a site's lead were dropped, and a job of 2 s was still running after 150 s.
In a trace, a follower's small connections to the lead were idle and sound, while four others had 67 to 86 kB unsent and were retransmitting. Handshakes and heartbeats fit in small packets,
so the followers came back each time that the lead called them silent, and its own checks passed.

## The fix

Every 10 s a lead exchanges 16 KiB of padding with up to three neighbours, and one success is enough (`checkPacketSize` in `mesh/selfcheck.go`). It stands aside only if, three times in a row, all of those fail
while one of those neighbours answers a small question in half the time, and can exchange padding with a third node. A lead that is merely busy fails the small question too, and a fault that also keeps padding from other sites takes nobody out if the whole site shares it.
Standing aside deletes nothing, and the node returns once padding passes or no neighbour vouches against it.

## What it cost

A lead sends and receives up to 48 KiB inside its site every 10 s. A job that meets the fault waits about half a minute. The question of health has two new fields, within wire version 9.

## The test

`TestALeadThatGetsOnlySmallPacketsStandsAside` in `internal/mesh` failed without the fix. `TestALeadStaysIfItsNeighbourIsTheOneThatGetsOnlySmallPackets` guards the sound lead.
In the tester's script another node then took over, and the job finished rightly in 17 s.

## Attempts to break it

Someone who did not write it tried it on real processes, each in a network namespace. This check took out no node on one core beside 30 busy loops, with the lead or its followers stopped for 95% of the time, or with the lead, a follower or the site slowed to between 2 Mbit/s and 64 kbit/s. Every answer that came was right.

It does blame sound nodes at a site with jumbo frames, since a neighbour then vouches by way of another site, to which it sends smaller packets. At a site of two whose follower's port dropped jumbo frames, the sound lead stood aside, and jobs went on.
Where every port dropped them, each lead stood aside in turn until one node was left. Jobs then finished at a site of three, and waited at one of four, whose nodes returned once the fault was mended. Before the fix, jobs hung at the sites of two and of four, so neither is worse.
This breaks no promise: a lead stood aside only where full packets did not pass between it and its neighbours, which is what [the guide](../../docs/install.md) says it does, and a job may wait while the nodes of its site cannot send each other data.
