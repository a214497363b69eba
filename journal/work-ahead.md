# Work ahead: what the night still sent, and what the day wasted

**Conclusion.** The default night was slow because its forecast counted loads, and stopped slicing after the first few. Mending that took its jobs from 45 MB to 26.
Work ahead now sends nothing during the night. The day's bytes are mostly the copies themselves, and did not fall.

All figures are single runs of `bench/warehouse.py --form small --jobs --logs DIR` with `BRAID_LOG=debug`, on four shared cores, with every answer right.
The cores bound, so the seconds say little and are left out. The bytes of each job and slice come from the logs' `task` lines.

## The default night

Seed 604117, the third night. "After" has the first four changes below, and they were not run one by one. The figures by job show which one acted.

| MB | Before (8f4f34e1) | After |
|---|---|---|
| On all links at night | 79.3 | 47.3 |
| Of that, the jobs' pieces and parts | 44.8 | 26.1 |
| `stg_scans`; `fct_sensors`; `cold_chain` | 6.7; 5.1; 5.9 | 1.0; 1.7; 5.4 |
| Slices during the night | 2.1 | 0 |
| The night before, with its slices | 73.5 | 52.2 |
| The last day | 33.4 | 82.0 |
| 24 hours | 112.7 | 129.3 |

| Cause | Change | Its gain |
|---|---|---|
| Each site was expected to make as many loads as the day before. After four of its 24, the last seemed to have come, and no wave began again. An attached table meets that on its first day, since only the night had listed it | A site that has outrun its count is forecast by bytes (`waves/arrivals.go`) | `fct_sensors` had 82% of its rows in slices, and not 47% |
| A site rested for ten times as long as its last listing took, reading and recording included. That was 10 to 45 s in a day of 97 | Only a listing that found nothing counts | With the change above, `stg_scans` had 84%, and not none |
| A recipe's waves never yielded, and began as soon as their own job had ended. Jobs that waited only for a listing got a slice of the very rows that they were about to send | All slices yield to users' jobs, through lulls of 2 s. A job's own listing no longer counts as the next load (`waves/yield.go`) | 9.8 MB of slices in the second night, and 2.1 in the third |
| A copy of the last load began in the seconds before the night | A load that completes its date waits for half a gap, and at least 15 s | With the change above, copies sent 0 MB at night in two runs at scale 0.5, against 2.9 in one at 0.15 |
| `cold_chain` does without a filter for the sake of slices, and so sends six times as much of each row. Its waves stopped as wasteful at 47%, and the night sent 5.4 MB where a cold one sends 1.8 | Such a job is given no slices for 30 runs (`spoiledBy`) | In the package's simulation only. No real run had it |
| An edited job's old series got slices for four more nights, and its new one none for two | The job takes its history along | Likewise. `warehouse` edits only on its last night |

A wrong guess: I first took the 18 slices of `payments` in one minute for a loop. They were the six earlier dates of a week's window.

## The day's bytes with copies

Seed 240968 at scale 0.5 sent 320 MB on its last day and 60 at night. Its first night, which is cold, sent 193.

| Of the day | MB |
|---|---|
| `readings` by sensor, whose splits have 57 MB | 108 |
| `payments` by card, for a week. About six sevenths are earlier dates, which a later day would not send | 96 |
| `scans`, and `payments` by shipment | 29; 15 |
| All other copies and slices | 17 |
| The rest: loads, queries, orders and the ledger | 55 |

Every one of those copies was read that night, and the jobs that they serve had no slices. A row crosses about 1.9 times, of the two that two homes need. So I dropped no key and no column.

## Rules that were deleted

A job that takes over a sixth of the time between its runs had waves in thirds, one block for its window's earlier dates, and a wait for that block of up to 1.5 times its own length.
That wait was work ahead delaying a user's job. [What those rules gained](slices-waves.md#a-long-windows-first-nights) is given up, and such a table should have a copy. `windows` was not run again.

## Fast links

No slice is made while `job.LinksBind` is false, which gives up the CPU time that a long window's slices saved there. **This was tested only in `waves`, and may not meet its target.**
The rule goes by measured rates, and a probe stops at the rate that would carry a site's pieces in four seconds. So a small night on fast links can still seem to be bound by them.

## Listing

A job, or a site that lists ahead, passes over the folders of known dates that it cannot read (`attach/narrow.go`). A test shows that those folders are not reached, in a store and on a disk.
**Its CPU time among a million files was not measured,** since attaching them takes 12 CPU hours. Two costs still grow with the table: the list of files of a load that has a wanted partition is read whole, and so are all lists once there is a new file, to check it for copies.

A compaction still makes new units, which are copied again. A fold's loads keep theirs, and a compaction that its format's log vouches for could do likewise.

## A rival that hauls all day

`bench/haul_by_day.py` sends the columns that jobs name to two sites as they arrive, and runs every job at both in DuckDB. Its bytes and CPU time are measured, and its transfers are the least that a linear program finds.

| Seed 604117, small form | The rival | Braid with copies, before these changes |
|---|---|---|
| The night, s | 0.9: 0.44 on links, and 2.1 CPU seconds on five slots | 72, on four crowded cores |
| MB at night; in 24 hours | 1.1; 40, without relays or headers | 51; 134 |
| CPU seconds at night | 2.1 at each of two sites | 116 |

**The rival wins.** It pays for no round trip, ledger or fault, but even so its bytes are a third of braid's, and it serves any key. It needs two sites that can each store and process everything, and no rule on where rows may go. The full form was not computed.

## Not done

- A job that filters by the key reads every part of a copy, and reads no copy unless it also groups or joins by that key.
- Night 30 beside night 3, and the slowest loads and queries with and without work ahead. Both need cores that are not the limit.
- A job with one reducer reads no copy (`card_jumps`, 1.5 MB of 26).
