# Who gets the slots during the night

**Problem.** Slots and links both went by priority, deadline, and then least work left. `bench/timeline.py` on `night`
(scale 1, seed 1) showed the links nearly idle for the first 18 s, and then the processors nearly idle for the last 12:

    map    | 33 31 21 13 21 16  7  6 10  9  3  0  0  0  0  0      tasks running, every 3 s
    MB/s   | 16  8  3  3  9  4 27 20 13 33 24 15 26 60 58 21

The job with the most bytes to exchange has, by that rule, the last claim on a slot. It was the last to be mapped, and then had
the links to itself. Least work first is right for the mean wait, but the night's number is the last job's end, and for two
machines in a row (processors, then links) that wants the link-heavy job first.

**Options.**

1. *Least work first, everywhere* (`4812898`): 46.3 s on a loaded machine, and 48.9 s on a quiet but slower one.
2. *Feed the links when they are hungry.* Not built: each lead would judge hunger by its own links, sites would map different
   jobs first, and every job waits for its slowest site.
3. *Small jobs; then tasks of groups that are under way; then the job with the most to exchange; then the rest by least work*
   (`b1e7613`). All leads see the same ranks, so they agree without talking. 41.0 s on the loaded machine. Small jobs waited
   4.0 s at the median, against 4.2 s.

**Chosen: 3,** within one priority and deadline, for slots only. Links still go by least work left. These are single runs.

**Where the bottleneck went next.**

- *The first combine.* In `common-keys` no link had a byte to carry until 6.5 s: map 2.9 s, cut 1.3 s, and 2.3 s for the first wave
  of combines. Making each slot's first task an eighth of the usual size (`ca690af`) brought that to 4.4 s.
- *Regional keys.* Every site combined in key order, so at first only one region's groups were whole, and the links ran at
  under half their rate for 10 s. A site now combines first the bands of which it holds little.
- *Processors.* With 35 nodes on 32 cores the night at scale 1 is bound by CPU for its first 30 s. A profile of all processes is
  flat: DuckDB 124 s, the codec 67 s, the system 123 s, of 470 s.

**Still open.** At scale 2 the small jobs alone fill the slots for 30 s, so the largest job is mapped late after all, and the links idle
for 40 s of 84. Giving it a fixed share of the slots ahead of small jobs would trade their waits for the night's end. Not tried.
