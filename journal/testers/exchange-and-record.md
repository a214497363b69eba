# The report of the tester of the core

## Finds

- M2800: after a node dies, a job mixes two runs of a sample if they differ only in columns of floats.
- M2801: two readers of one `WITH` entry see different rows if it has an `ASOF JOIN` with ties.
- M2802: a large `GROUP BY` loses groups if its `HAVING` has a quoted number with more places than the total.

The first form of M2800's script showed the bug three times, and once waited in vain for a sign. It now tries again if the sample is not drawn anew, and showed the bug in four runs of four.

## The recorded runs

All shared four cores with the other trials, on a crowded machine.

| Seed | Check; nodes; finale | Requests | Answers | Faults | Result |
|---|---|---|---|---|---|
| 2801 | The earlier record; 2, 2, 2; wipe | 2,513 | 418 | 19 | Failed, with nine reports that are explained below |
| 2802 | The same; 3, 2, 2; retire | 673 | 130 | 18 | Passed |
| 2803 | The same; 3, 3; restore | 1,340 | 311 | 14 | Failed: M2204 once, which is known |
| 2804 | check/run.py with `features,requests,faults,tills` | 7,739 | 352 | 45 | Failed, with 181 reports. No compared output was wrong |

Of the reports of 2801, one was M2204, and two are the first lead below. Three came from the judge, which expected a revert to bring back a dropped load's rows.
Three came from clients that did not mend a bad file, repeat a load after a full disk, or repeat `braid attach`. The judge and those clients were corrected before 2802.
The first three runs judged 95 of the 230 promises, many only in part. Seed 2804 adds writers, deletes, slices, residency, wrong clocks, read errors and flipped ledger bits. No run judged promises 108 to 151, power cuts, hung disks, stores or dbt.

Seed 2804 ran at a load average of 142, without the four free cores that the check asks for, and was not repeated. Of its reports, 179 are of `work_goes_on` and `nothing_starves`, and one says that the run is incomplete.
In both sieges the job that was awaited did not end in 90 s, though other jobs finished meanwhile. Overload is the likely cause, but that is not shown. The last report is the second lead below.

## What held

- 166 drawn queries on skewed data equalled DuckDB's: joins of all kinds on hot keys of 16 types, extremes, thresholds, quantiles and sorts. Seed 1 had no faults. Seeds 2 (22 jobs) and 3 (77 jobs) had kills, pauses, cuts and links that drifted between 1 and 30 Mbps.
- So did 16 lone jobs under three faults each (seed 4), and one beside the drain and removal of a site. The logs show that four of the 16 asked before sending.
- Asking held with long values, with ties, and with a link cut one way.
- A rollup and a selective join finished rightly with a link at 20 kbit/s, with one or two links cut, and with the sites connected only as a star or a line.
- Keys of about 1 kB with a common prefix, values of 19 MB, 290 branches of a union, large maps of rare keys, unusual fractions of quantiles, and windows cut into ranges all gave DuckDB's answers.
- Two batches were broken off without a result, at a query with 270 distinct counts and at a window with `FILTER` and `GROUPS`. The queries on 700 maximums and on further sliding frames did not run.

## Leads

- While a node's disk was full, two direct reads through Postgres at that node failed with "no space left on device" and the code 42000. The code is M2204's mistake. There is no script.
- In seed 2804, `tills_follow_their_steps` expected the refusal of a folder with a moved file. The load succeeded, added no rows, and reported four healed files. Every read at that site had been failing until a second before, so it is probably the healing that promise 17c allows.
- M2800 should also reach ties among floats, and ranks by a float. Five jobs that aimed at that under faults did not show it.
- M2801 should also let late materialization drop a match. The two queries that tried it did not get that plan.
- Rollups of wide extremes took 43 to 116 s under brief faults, on links of 4 Mbps. Their waits were spread over all links, and there was no control on idle cores.
- At the end of the sieges of seed 2804, one awaited job still waited for a site of one node to begin mapping. Another waited for slots there, "where another job holds them without progress". That bears on promises 21 and 24d, so play the seed on free cores.
