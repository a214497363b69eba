# Report of the tester of the core

Only a few minutes of testing were done, on 98f67953. This is no evidence that the core is sound.

## Finds

- M3100: a day that has expired twice is counted twice, so jobs are warned though all its rows are back. It showed in 2 of 2 runs.

## The recorded run

There was one, with the earlier record's clients and judge, unchanged: seed 3101, on 2, 2 and 1 nodes, on a crowded machine. It had 1,893 requests, 338 answers and 20 faults.
**It failed with six reports, and none was explained or repeated.** That judge and those clients seem to lack the corrections that [an earlier report](exchange-and-record.md) describes.

| Promises | Report | A guess |
|---|---|---|
| 4, 5, 81 (twice) | No order of one table's changes explains a read. One lacked three files of the nearest state, and one had three more | The judge's old rule for a revert after a dropped load. Otherwise a wrong answer |
| 20, 21, 79 | A job passed its deadline while attached folders had lost rows | The client does not repeat `braid attach` |
| 20, 6c; and 20 | A job did not end in four minutes, and the client of the sealed table was stuck | The client does not forgo a failed load |
| 24 | Files were left after everything was dropped | A backup holds them |

## Leads

- By reading, M3047 also reaches a spool that is emptied after each load: one late file with a new name passes for an expired day's one file, so a job is not warned. A load of only such files was refused, so the trial needs a current file beside them. That form was not run.
- By reading, a second expiry doubles `DayFiles` too, so a new file beside the old one could be skipped without a warning.

## Not tried

There was no checker of the tester's own, and no run without faults. Debts, waiting for sites, seals, replacements and reverts were exercised only by the recorded run. Slices and growing logs were not tried, nor were wrong clocks, power cuts, hung disks or read errors.

## A second reading of the record

Another tester, a model, read it. Entry 3043 is the judge's error: it expects a revert to bring back a load that was dropped, and docs/reloading.md says otherwise.
Entry 3018 has the same error, and the other file that it lacks is one that its query's filter excludes. The other four reports remain unexplained.
