# D2: A node that has mapped much can never rejoin its lead, even after the job is cancelled and the node restarted

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/architecture.md says that after a restart "a job goes on from where it was", and that another node takes over from a lost lead.
A node's first message to a lead carries all its labels, and each map's label has up to 1,024 sampled keys. The stream refuses a message of over 64 MiB,
and the node then redials for ever without logging why. Only a lead can release those labels, and a restart reads them back from disk, so neither a cancel nor a restart helps.
Its splits count as gone. Any new lead, restart or broken stream sets this off, and a new lead does so at all such nodes at once.
By arithmetic, one node needs 64 maps of 16 MB with keys of 1 KB, 290 with keys of 200 bytes, or 1,000 to 1,800 with ordinary keys, over all running jobs. The brief's nodes could reach that.

Cause: site/inventory.go:48, mesh/stream.go:99. Fix: have a stream cut long messages into frames, or send the first news in pages, and log a refusal. Framing mends D1 too.

Evidence: 2 of 2 with D2_node_cannot_rejoin_after_many_maps.py, which scales the data down. It is right with short keys, and right when `MaxMessage` is raised.

## The fix

A stream cuts a message into frames of 64 KiB, so its length no longer matters, and it is not broken merely because much is waiting. It breaks only if over 128 MiB
wait and the peer has taken nothing for 30 s, or if 4 GiB wait, and it then logs why (`mesh/stream.go`).

## What it cost

Wire version 6: a frame's length has a bit for "goes on". A slow peer can now hold more of a sender's memory.

## The test

`TestAStreamCarriesAMessageLongerThanACallAndALongQueue` fails with the old limits. `TestAStreamBreaksOnlyIfItsPeerIsFarBehindAndHasStoppedReading` guards the new ones.
The reproduction's first run after the fix shared three cores with two others. The node rejoined, but the job had done only 344 of 384 groups at the script's limit. With the cores to itself it is right.

## Attempts to break it

An independent reader played the reproduction without its limit, with all three sites on one core beside a busy loop. The node rejoined at once, no stream broke, no task failed, and the groups were done at a steady ten a second.
The answer was right 62 s after the restart, against 9 s on three idle cores. So the missed limit was for want of processor time.
