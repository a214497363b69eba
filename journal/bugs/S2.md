# S2: A loader's stalled requests fill a node's memory

Kind: security
Status: fixed

## How it showed, and its cause

The tester of stress found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Security; one user with the role load. Breaks 105, which names "a load's request".

Each `BeginLoad` may have 256 MiB, and is read whole before it is decoded. Six that stall after 200 MiB make a node whose `memory` is 1 GiB hold over 2 GiB; each further one adds about 350 MiB, and none
is cut off. The user's budget of 512 MiB should stop them. Repeated 3 of 3; the same bodies sent to `Seal` leave the node near 100 MiB.

Cause: `mesh/accounts.go` counts at most `bodyBytes` (512 KiB) of a body, on the belief that handlers store longer ones as they come. The unary handlers of `service.Register` do not.
Fix: charge every byte that such a handler has read, or admit few large requests at a time. `AnnounceLoad`, the calls of 16 MiB and `Submit` with a program are read in the same way.

## The fix

A long request goes to disk as it comes, and is read into memory only when its user has room for it and for its decoding. [One budget](../memory-budget.md) has the rule.

## What it cost

A request of over 512 KiB is written and read once more. One user's largest requests take turns.

## The test

`TestAStalledRequestHoldsNoRoomAndArrivesWhole` and `TestNoCallFillsANodesMemory`. `check/bugs/S2_stalled_load_requests_fill_a_nodes_memory.py` plays it on real processes.
