# I9: A command that reaches a node with a hung disk never ends, whatever its `--patience`

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

`--patience` is "how long to go on trying while no node can answer", and client/client.go promises to move on from a node that "stalls". With one node of three on a frozen disk, 7 of 30 loads and submissions had not ended after 90 s,
with `--patience 10s` and sound nodes in their profile. A night's loader then never ends, and no scheduler retries it.
The client picks its node at random, so some commands meet this for as long as the disk hangs.
Cause: `try` (client/client.go:140) looks at its patience only between calls, and a call has no limit while the node answers pings.
Fix: give each call a limit that grows with its size and starts again with progress, and then go on to the next node; or see I7.
Evidence: reproduced 2 of 2 times with I9_client_waits_for_ever_at_a_hung_node.py. It misses only if no command picks that node.

## The fix

See [H12](H12.md). A node whose disk fails or hangs stands aside, which also ends the calls of its clients, so they go on to the next node.

## What it cost

See there.

## The test

Those of H12. The reproduction printed BUG before, and is right now.

## Attempts to break it

In the runs of [I7](I7.md) and [M188](M188.md), an independent reader's commands went to nodes with hung disks, and every one ended. While all disks stalled together, commands waited for the whole stall, of up to 50 s.
Nodes stand aside for that only after a minute, so a shorter `--patience` need not end a call sooner.
