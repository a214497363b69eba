# W5: Unread results fill a node's memory

Kind: security
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Security; one user with the role submit. Promise 105, and the 512 MiB of docs/analysts.md.

Connections ask for 30 MB each, and do not read. A node whose `memory` is 1 GiB grew by over 1,500 MiB, where the script stops, and refused none. The same rows in cursors are refused at 532 MiB.

Cause: `session.account` in pgwire/budget.go counts only what portals hold between messages. The block that `rows.take` reads is held uncounted while the write waits, for up to five minutes. Fix: reserve before a block is read, as for S3. By reading, `COPY` does the same.

## The fix

As for [S3](S3.md). Blocks are also cut to 256 KiB, so each of these connections holds about 2 MiB.

## What it cost

The kernel copies each row once more.

## The test

`TestNoMessageFillsANodesMemory`. `check/bugs/W5_unread_results_fill_a_nodes_memory.py` plays it on real processes.
