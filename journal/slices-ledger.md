# Slices in the ledger, and their upkeep

A slice is the output of a hidden job. Twenty series with five slices a day keep 3,000 of them for a month, and make 40,000 in 400 nights.
None may be shown to a user, delay an operator, outlive its rows or make a job fail. Every byte of their records crosses every link.

The options below were weighed by reading the code. Only the chosen ones were built, so only those have measurements.

## Hiding the job

| Option | Verdict |
|---|---|
| An ordinary record with a flag, and a filter in each listing | The service, the survey, the keeper's audit, repair and expiry, and membership's proofs would each need the filter, as would every later caller. Each listing of outputs would also decode 3,000 more records |
| **One key, `job/slice/<id>`, in every state, and no entry in any index** | No listing can have it. `Follow`, `Job` and `WaitJob` were taught the key, since drivers need them |

The id begins with `s`, so the service does not take it for a job's id. One way in did not check the id's form: `ReadPart` would have served a slice's parts. It checks now.

## The pin holds nothing

The review had a slice's job pin its rows like any other. A running slice would then keep dropped rows on disk, and a drain would name a job that nobody can see or cancel.
Since the job is not among the open ones, its pin holds nothing. That opens one way to be wrong: a load may be buried while the job runs, so that a site finds nothing to read for it.
So the write that publishes checks that each unit was in the pinned version and has been in every version since, and guards the table's `revised/` key. Otherwise it cancels the job.
It does not guard the table's version, which every load changes.

## No proof of death for each slice

A forgotten job leaves a key under `gone/` for ever, so that a voter which is behind is not mistaken for one that has seen the deletion. That would be 40,000 keys in 400 nights.

| Option | Verdict |
|---|---|
| Ask the leader whenever a record is missing | A wide-area round trip for each dropped slice at each site, and the sweep stalls without a quorum |
| A counter for each series | It must outlive the series, so it leaks with every edited job |
| One key that every `Begin` writes | All series would begin their slices one at a time, a round trip each |
| **One key that every deletion writes, and that `Begin` guards** | The id has the revision that `Begin` read. A missing record is dead once the key is newer than the id. A `Begin` repeats only if it crosses a drop |

After 400 rounds of registering a series, publishing two slices and removing all, the ledger has exactly the bytes that it had after one (`TestSlicesLeaveNothingInTheLedger`).

## What is written

A series' plan and a slice's units each have a key of their own, and are written once. A slice has no story. Its manifest is always in the ledger and never a file,
since every site reads it for each job, and would otherwise fetch it over a link at night.

Measured once on one embedded member, on a shared machine, with 3,000 slices of 32 parts and 7 to 84 units. Each time was taken four times.

| | |
|---|---|
| Keys and values of one slice | 6.2 KB, so 620 KB a day and 19 MB in all, before the links' compression |
| Listing one recipe's slices | 4 to 5 ms, and 78 to 104 ms the first time that a node asks |
| Listing all, as each site's keeper does every 3 s | 9 to 28 ms |
| `Tidy` | 7 ms |

## What the keeper drops

| Cause | What goes | When |
|---|---|---|
| A unit is replaced, dropped, expired or moved, or loses a column | The slice, published or running | The next round, every 3 s. Only tables whose `revised/` key has changed are looked at |
| A site that holds parts is removed, or has lost one for good | The slice | The next round, or after `absent-node` |
| Its job has failed | The record | After 5 minutes, so that the reason can be seen |
| No job has read the series for 84 hours; `--slices off` | The series | The next round. 72 hours would end weekday jobs' series every weekend |
| Its user may no longer submit | The series | In the request that says so |
| Space | All slices of the series that were read longest ago | The next round |

The first plan was to drop single slices for space. They would be made again at once, for ever. So a series is stopped as it is evicted, with a note of the site and the bytes,
and that site lets it go on when so many bytes are spare. The price is that a site which is just over its cap loses a whole series.

Slices may take a fifth of a site's disks, and never more than they leave spare above a reserve of a tenth. Those shares are judgement, not measurement.
A cap alone does not keep a job from failing: a lead calls a job too large 4 s after measuring its maps. So while a site holds slices, its lead reports such a job as blocked,
as it does while spare copies are being deleted. The keeper then evicts everything there, and waits an hour before it lets a series go on. It does the same when the ledger is three quarters full.

## What real processes found

- The parts of a dropped slice stayed on disk, though the ledger's own tests passed. `FollowFates` told of records that were written, and a slice's is only deleted.
- A task's default limit on spill is half of its node's room, which slices lessened. So they could have failed a job without any disk being full. They now count as room, like scratch.

## What is left

- A job that fits only once slices have gone was tested at the scheduler and at the keeper, but not through both on real processes.
- Inside a site a slice's parts are on two nodes, like an output's, and are copied again when a node is lost. With one copy, each lost disk would void most of a month's slices.
  So while a node is down, the doctor's count of files on too few nodes includes slices' parts, and a node's drain copies them.
- A slice with one lost copy is dropped, though its other home could serve it.
- A site that is dark deletes the parts of a dropped slice only when it returns, as with any file.
- Loads get no such protection as jobs do. One that fills the spare space within a round may be refused before the slices have gone.
