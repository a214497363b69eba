# M770: A stage of one small group goes to a site that must first wait minutes for a broadcast

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A run of the simulator's chaos seeds found it. In seeds 1062013467 and 11062013467 a job gave the right answer at 311 s, after the limit of four minutes. It was the scheduler's fault, and the job could fit.
Its second stage had one group without pieces, and read a broadcast of about 36 MB that site a had. Site b was to get that in 175 s, over a link of 296 kB/s.
The router saw this, and gave b no processors in the matching. But a site without processors costs a second for each byte of the group, which here was nothing, so the group went to b, the driver's site.

## The fix

A lone group goes to a site without processors only if no other can take it (`lone` in `place/lone.go`). The job now finishes at 137 s in both seeds.

## What it cost

Nothing. Placement is only a hint.

## The test

`TestAnEmptyLoneGroupAvoidsASiteThatCannotReduce` in `internal/decide/place` failed without the fix.

## Attempts to break it

Someone who did not write it read it, and found no way to a wrong answer or a job without a site: it only adds to a cost, and adds the same to all sites if none can reduce.
Eight jobs on three real sites with links of 2 Mbit/s, with empty or small results and most with a join, were right within 3 s each. They may not have met a site without processors.
