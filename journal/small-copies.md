# Copying small files beside running jobs

**Conclusion.** While jobs ran, a node took part in only one throttled copy at a time. With small files that is far below the 25 MiB/s that it may use, and a site's drain waits behind such copies.
Now a node takes part in up to four, while under 256 KiB are under way. The rate is the same, and large files still go singly. That is one cause of three failed runs of the check, and not the only one.

**Problem.** Seeds 1821, 1828 and 1831 of [the check](independent-check.md) failed on `bf140a8`, on machines of four cores. Each listed jobs that were "still running". That was a consequence: retiring a site missed its 90 s,
and all clients share that patience, so they gave up on jobs of which most were only seconds old. Nothing hung: jobs finished at their usual rate to the end.

| Seed | Drain began, s | Rows had moved | Blows to the heir's disks meanwhile | The drain last waited for |
|---|---|---|---|---|
| 1821 | 211 | by 317 | 10, the last at 301 | most likely a job whose map was paused for 35 s |
| 1831 | 238 | by 336 | 10, the last at 336 | most likely a job of priority -1, whose map of 0.09 s of CPU took 35 s |
| 1828 | 272 | not by 367 | 14, the last at 362 | the rows |

The check destroys a disk of the heir each time that more input arrives there. The heir takes a load only once it has all its copies, and those wait in one queue with the repair of the last blow, oldest first.
In 1831 the heir copied in almost every second from 247 to 330, about 12 files a second, of a median 30 kB and 82 ms each. Of 794 copies of input, 423 began with no other under way.

**Options.** Putting a moving load's copies first would delay the repair of confirmed data for rows that are still safe at their old site, so it was not built. Several small copies at once help both.
The package's test makes 40 copies in ten round trips, where it made 10.

**Not changed.**

- In 1821 the heir had two nodes, so its copies were last copies and were not throttled. This change does nothing for that seed.
- Its paused map belonged to a job of priority 0, beside another user's hogs and a stream of its own user's small jobs. Ranks are not logged, so which quota failed it is not known. The eighth for overdue jobs (`f642e70`) is a suspect.
- Tasks took many times their CPU time on those machines, and one that takes over 2 s may be paused. Nice 5 must add to that, but by how much was not measured.

**Wrong guess:** that the failed runs' load averages of 27 to 40, against 5 to 15, showed a spinning loop. The load is read as a run ends, and a run that gives up ends straight after its busiest phase.
