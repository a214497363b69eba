# M491: A job that fills a node's disk by itself waits as if another program had filled it

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester who attacked [M411](M411.md) found it. On four nodes with 40 MB free each, a job whose output was far larger wrote the same file again and again for up to twelve minutes, and at times said that the disks were full or their nodes down.
A log of the lead's decisions showed why. A running task's files are neither free nor held, so the lead took them for another program's. Each time that the task had used up a node's free space, the site counted as impaired, and the eight seconds after which a job has exhausted it began again.
Other files on the disk matter because a larger disk has a larger reserve, in which the task goes on writing after the node has reported no free space.

## The fix

The lead remembers how much of each disk was unaccounted for when its node last ran no task. What goes beyond that while tasks run is put down to them, and does not count towards a site's being impaired (`accountForDisk` in `lead/nodes.go`). If it has not come back once the node is idle, it is another program's.

## What it cost

When another program fills a busy node, the lead sees it as such only once that node's tasks have ended. A job that was already being refused space before those tasks began, and makes nothing while they run, can meanwhile fail as too large where it would have waited. The protocol has not changed.

## The test

`TestADiskThatTheJobsOwnTaskFillsIsNotTakenToBeFilledByOthers` failed without the fix. It also checks that the job waits if the room does not come back.
The tester's run with other files on the disks took 24 s with the fix, setup included, and the job failed with the right reason. Without the fix it went round and round, and in both of two runs failed by chance in the end, once after 148 s.
An aggregation on three sites with 30 MB free on each node, like the one that hung in [B13](B13.md), also failed with the right reason, in 23 s. Each was run once.

## Attempts to break it

An independent tester ran the first case again, and the job failed with the right reason. Then another program filled the disks while a job ran, in 15 runs that were watched for half a minute or more; in 14 the job stayed open.
In one, on a busy node with five slots, a job that fits failed after about 30 s as too large, though it had not been short of space before the disk was filled. That did not repeat; in four such runs without the fix the job waited. It is now [M735](M735.md).
