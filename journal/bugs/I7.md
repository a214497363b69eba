# I7: One node whose disk hangs stops jobs for ever, and the doctor finds nothing

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 20, and the brief's "Churn". One gateway of a five-node site has a disk on which writes block, as on a failing drive. A small job then waits without end "for sites to combine and reduce", and `braid doctor` exits with 0.
It finishes once that node is paused altogether. Among 1,000 disks this is routine. H3 is the disk that fails at once; a fix that counts failures will not see this one.
Cause, by reading: heartbeats touch no disk, and only computing tasks are raced. A send (internal/decide/lead/schedule/dispatch.go:247) has no time limit. A receiver counts a batch as applied before it has written it
(internal/run/wan/receive.go:225), and nothing limits the wait for a parcel's answer, so `errStuck` (internal/run/wan/link.go:152) did not fire.
Fix: have each node write and sync a small file every few seconds, and leave its lead and refuse callers while that is overdue or fails. That also mends I9, I12 and H3.
Evidence: reproduced 2 of 2 times with I7_node_with_a_hung_disk_hangs_jobs.py, which needs loop devices and `fsfreeze`.

## The fix

See [H12](H12.md). A node whose disk fails or hangs stands aside.

## What it cost

See there.

## The test

Those of H12. The reproduction printed BUG before, and is right now.

## Attempts to break it

An independent reader hung the syncs of two nodes of four at once, of which one led the site and had a vote. Both stood aside after 20 s, the doctor named both, and no load or query failed or took over 25 s.
The only node of another site then hung for 80 s. It stood aside after a minute, and returned when it was well. [M185](M185.md) has the attempts to have sound nodes taken out.
