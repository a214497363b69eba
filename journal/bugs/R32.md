# R32: Of 7,264 jobs that are released at once, none ends in 155 s

Kind: crash or hang
Status: fixed

A review of scale found it, and [many-jobs](../many-jobs.md) has its cause and its fix. Its test is `TestABacklogIsPlannedAFewAtATimeInItsOrder` in `internal/run/driver`.

The case was played again to its end, on three sites of one node with unshaped links, on four cores that also ran the simulator. One seal released 7,264 jobs.
288 had finished after 33 s, and all after 602 s. None failed, every node was up at the end, and the three answers that were checked were right. A run of 3,000 jobs ended within 156 s.
