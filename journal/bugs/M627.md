# M627: A lead that gets only small packets keeps its office, and hangs its site's jobs

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester of network faults found it, with each node in a network namespace of its own. Packets over 1,400 bytes to a site's lead were dropped, and a job of 2 s was still running after 150 s.
In a trace, a follower's small connections to the lead were idle and sound, while four others had 67 to 86 kB unsent and were retransmitting. Handshakes and heartbeats fit in small packets,
so the followers came back each time that the lead called them silent, and its own checks passed.

## The fix

Every 10 s a lead exchanges 16 KiB of padding with up to three neighbours, and one success is enough (`checkPacketSize` in `mesh/selfcheck.go`). It stands aside only if, three times in a row, all of those fail
while one of those neighbours answers a small question in half the time, and can exchange padding with a third node. A lead that is merely busy fails the small question too, and a fault that the whole site shares takes nobody out.
Standing aside deletes nothing, and the node returns once padding passes or no neighbour vouches against it.

## What it cost

A lead sends and receives up to 48 KiB inside its site every 10 s. A job that meets the fault waits about half a minute. The question of health has two new fields, within wire version 9.

## The test

`TestALeadThatGetsOnlySmallPacketsStandsAside` in `internal/mesh` failed without the fix. `TestALeadStaysIfItsNeighbourIsTheOneThatGetsOnlySmallPackets` guards the sound lead.
In the tester's script another node then took over, and the job finished rightly in 17 s.
