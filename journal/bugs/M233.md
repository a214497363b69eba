# M233: A driver is charged with the processor time of its whole node

Kind: crash or hang
Status: fixed

## How it showed, and its cause

By reading the fix of [M182](M182.md). Its watchdog counted the time of the whole process. A call that was only held up for a minute, as by a log that blocks, was taken for a loop
if the node was busy meanwhile with fetches or links. That would end a sound node, and count against a sound job. It was not seen in a cluster.

## The fix

A call stays on one thread, and the watchdog reads that thread's clock (`driver/thread_linux.go`). Other systems than Linux still count the process's time.

## What it cost

One system call for each call of a decider.

## The test

`TestACallIsChargedOnlyWithItsOwnProcessorTime` fails with the process's clock.

## Attempts to break it

See [M182](M182.md), where an independent reader's planted loop was still found. The test passed 50 times beside five busy loops on one core. A call that is blocked for a minute was not staged in a cluster.
With the fix undone, its test failed.
