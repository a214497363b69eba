# M394: A wrong clock can still misorder two loaders if no node of their site was up for both

Kind: wrong answer
Status: open

## How it showed, and its cause

The author of the fix of [M391](M391.md) found it by attacking that fix, and showed the two times in one process. It takes all of these together. A site is cut off. A patient loader gets its time from a node whose clock is ahead.
A second loader of that folder then hears only from nodes that the first did not reach, meets a newer file and fails. The first goes on to succeed. The second seems the earlier command, so its file is no longer owed.
By reading, a job's pin is ordered no better ([M323](M323.md)): if every node that knew a load's time has stayed down, or has restarted with its clock set back by less than it was down, the load may seem to have begun after the pin.

## What was tried

M391, which holds whenever one node has answered both loaders. Without such a node, the records are the same as if the clocks were right and the second had failed first, and then the success is a repeat that must release the jobs.
So no rule serves both. The site could refuse a loader while most of its nodes are silent, but that loader's files would then leave no sign at all.
What is left to try is to have each time name the nodes that gave it, and let a success make good only a failure with which it shares one. Jobs would then wait after some sound repeats, whenever nodes are slow or restart in turn, with every clock right.

## The test

`check/bugs/testdata/internal/outbox/bug_M394_test.go`, which is expected to fail. It shows the two times, and runs no job.
