# M3540: A large part is moved from link to link, and starts again each time

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A job that only filters a table took 210 s on links that could have carried its second copy in 40. One part of 18 MB was given to another of its site's six links
every 2.2 s, nine times, and began from its first byte each time. It stayed only once the other parts had gone, and then took 180 s on one link.

The router takes a hop back if it will end long after the job's other links are done. A part that is far larger than the others is that late on every link.
The choice of its new link counted the whole part on each, so the link that had begun it had no advantage.

The part was so large because such a job's key was the map task, so each task's rows were one group.

## The fix

A late part keeps its link unless another link would carry all of it sooner than this one carries the rest. The rows of a task are also cut into stretches of 1,024 ([the figures](../chains.md)).

## The test

The transcript `job/testdata/part-under-way` fails without the first change, and `plan/testdata/plans.txt` shows the second.
