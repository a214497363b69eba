# A site that has fallen behind

On 99 machines, jobs on a busy table took 50 to 400 s after a fault, and did not return to their calm 10 to 16 ([M5601](bugs/M5601.md)).
The lead spent up to 78% of its time on jobs' questions, each of which cost more the longer the tail was. That left less time to merge, so the tail grew.

**The costs that were profiled are gone, by counts of work. That a site returns to its calm speed is not shown:** the runs below are small and short. After a cut the new code recovers sooner, and after an overload neither version's jobs were back to it when the runs ended.

## The decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who merges a backlog that someone wants published? | Only the lead. Others publish as far as it has merged, and wait | Any node that flushes. It would race the lead for the same loads, and its caller's timeout would throw the work away |
| What is a backlog? | Over 1,024 loads: a batch that is being merged, and the next | Any busy site. A seal would then always wait for a merge |
| How do merges go before jobs? | A job waits until the loads from before its submission are merged, but for 1,024 | Waiting until the site has caught up, which an overload would make endless. A limit on jobs' looks, which leaves each job a list and a split for each load |
| How is the search for twins shared? | One latch, progress noted every 1,024 loads, and hashes kept for each load | A goroutine that outlives its caller. Kept progress does as well, and needs no owner |
| What does a waiting job hold? | Its cut, so the log has holes among its published loads | All that follows its pin, as before. A job that has no cut yet still does so, but only for five minutes |

The alternatives were reasoned about, and not built.

## On real processes

`bench/ingest/recover.py` has three sites, 200 ms apart. Site c has three nodes and 120 shippers, site b has 10, and each shipper loads a file every 10 s. A partition begins every 45 s.
Fifteen askers each submit a job every 30 s, or as soon as their last has ended. Site c is cut off for 240 s, and later gets 360 more shippers for 30 s.
Its lead has one core. All other processes share three, on a machine whose other cores were crowded: its load average went from 48 to 245.

**Every answer of every run was right,** with each file that was confirmed before its submission there once and whole, and no load failed. Each column is one run.
A cell has the loads a second, a load's median, and the median of the jobs that ended then, in seconds, with their number.

| 30 s | a97ca6ca | With M5601's fix | With [M7152](bugs/M7152.md)'s too |
|---|---|---|---|
| Calm | 12.3; 0.78; 3.4 (14) | 12.9; 0.55; 2.8 (14) | 13.2; 1.6; 6.4 (17) |
| The cut, all 240 s | 13.1; 0.32 | 13.0; 0.28 | 13.0; 1.3 |
| After the cut | 13.1; 0.30; 248 (1) | 12.8; 0.30; 240 (9) | 11.6; 3.2; 238 (23) |
| The next | 12.9; 0.28; none | 13.0; 0.25; none | 13.0; 3.0; 13 (11) |
| Overload | 23.4; 6.9; none | 20.7; 4.3; none | 15.9; 13; 16 (11) |
| After the overload | 17.6; 19; none | 22.1; 8.8; 100 (5) | 21.1; 22; 27 (15) |
| The next | 15.2; 5.3; none | 11.9; 7.9; 75 (20) | 16.2; 7.4; 28 (15) |
| The lead's cores in those last two | 0.86; 0.89 | 0.64; 0.52 | 0.40; 0.41 |
| Its most MB at a span's end | 527 | 329 | 402 |
| Jobs in all | 45 | 74 | 119 |

- The first two runs met M7152: site c had no ledger for well over a minute after the cut. So they say little of M5601, but for the lead's CPU. The 240 s of the first jobs are the cut itself.
- **The third run shared its cores with a compiler and a linter throughout,** which is why it is slower when calm. It did not stall. Its jobs were at twice their calm time a minute after the cut, and at four times a minute after the overload.
- Its lead was then far from busy, so the other three cores were probably the limit. That was not measured.
- Both new builds also have other fixes of the same day.
- The backlog was about 3,000 loads, a twelfth of the large site's.

Two earlier runs confined a node that was not the lead, and had eight jobs in flight without a pause. They ran at different rates, and so cannot be compared with each other.

| Spans of 40 s | Calm | After the cut | The next |
|---|---|---|---|
| a97ca6ca, 20 loads a second, a cut of 180 s, beside a compiler | 21.0; 1.3; 4.7 (67) | 9.6; 21; 188 (6) | 10.2; 18; 31 (16) |
| With M5601's fix, 15 a second, a cut of 240 s; stopped before its last check | 14.9; 8.5; 12 (26) | 15.3; 1.9; 6.0 (53) | 14.2; 2.1; 5.6 (44) |

The wrong guess was that M5601 would show after a cut at this size. What showed was M7152. The run on separate machines has to be repeated.

## Old and new in turns

These ran on 32 cores of their own, three times each: `run.py peak --seconds 15`, and then `recover.py --rate 20 --span 20 --cut 90 --overload 20`. Every answer was right. A cell has the three runs in order, and times are medians in seconds.

| | a97ca6ca | e432f1f4 |
|---|---|---|
| The most loads a second | 356, 215, 417 | 120, 392, 377 |
| Seconds for which the cores waited for their host, in the whole run | 38, 227, 3 | 902, 14, 20 |
| A job when calm | 1.6, 1.3, 1.2 | 1.8, 1.2, 1.4 |
| Jobs that ended in the first 20 s after the cut | 30, 8, 5 | 30, 30, 30 |
| A job in the next 20 s | 2.5, 10.2, 8.8 | 2.5, 4.3, 2.9 |
| A load during the overload | 0.53, 0.22, 0.26 | 0.79, 0.54, 1.17 |
| A job in the first 20 s after it | 2.9, 5.0, 15.3 | 11.0, 6.2, 5.1 |
| A job in the next 20 s | 3.9, 3.9, 6.5 | 4.1, none ended, 4.6 |
| Jobs in all | 95, 88, 85 | 95, 95, 95 |

The peak rate shows no difference; its two low runs are those whose host was crowded. **Loads were slower during the overload in every new run,** and the cause was not traced.
The old code did not collapse at this size, with a backlog of 1,800 loads, so these runs do not show that the collapse is mended.

## What still grows

- A job makes a few cheap passes over its own cut, and sends its driver eight bytes for each file if another site makes a cut too.
- When another site publishes, the lead passes once over the hashes of its log, and each loading node builds its index of the unpublished loads again. Each trim has the log's mirror rebuilt.
- A failed command passes once over the marks of the loads since it began. A job that waits for a load of an expired date copies the tail at each look.
- Up to 1,024 loads are still published one by one for a seal or a new partition, and one merge runs at a time.
- A job on a sliced or copied table still judges every batch of its history, though it no longer keeps a record for each. A question about recent loads undoes only the recent folds.
