# Reading slices

A job should read the slices that fit its pin where they lie, and map only the rest. Slices may be dropped, damaged or dark at any
moment. None of that may give a wrong answer, fail the job or hold it.

## Where the choice is recorded

| | In the ledger, with the pin | **In the feed** |
|---|---|---|
| To go on without a slice | A ledger write and a new attempt, which redoes every stage. Outputs wait at least 10 s for that | One new feed, for that stage and those that follow it |
| A drop | Must see who reads | Waits for nobody |
| A stage of a later plan | Has no slices, since the pin came first | Has them |
| Bytes on every link | The choice, in the job's record | An owner for each slice, and a byte for each part |

The review proposed the first. Only the second was built, so this table is reasoning and not measurement.
Its price is that every site looks each slice's units and parts up in its own ledger member.

A feed's ID includes the choice. So rule 4 already keeps two choices apart, and a new driver may adopt a feed with slices as it would any other.

## The rule

`job/rules/slices.go` checks each proposal against what the ledger says: the recipe, and that the units are disjoint, pinned and meet the
needed terms. No proposal says what is scanned. Each site works that out with `ledger.DivideLoads`, which again refuses a unit that is not pinned or
is given twice. If the rules refuse a proposal, the stage is fed with no slices.

Every site with pinned rows keeps its share, even if slices have all of those rows. So a job waits for a dark site exactly as it would without slices.

## Going on without a slice

| What happens | What the driver does |
|---|---|
| A site has no copy of a part, or its map of the part fails | Reads that slice's parts at their other sites, or else scans its units |
| A site cannot look the slice up within 5 s | Scans its units |
| A site that holds only slices is dark for 4 s | Reads at the twin |
| The job would fail for disk, or because a site may no longer have its data | Begins again with no slices |

A site names all the slices that it lacks in one report. One at a time, a wiped site would cost a round trip for each of a month's slices.

A slice's own job fails once it has been held up for 10 s and for as long as it had run.

## Measured

Five sites on loopback shared four cores, with one slot each. The homes were two sites without input.

A rollup of 180,000 rows took these times in two runs of `TestAJobGoesOnWithoutTheSlicesThatItCannotRead`. They include fetching and checking the output.

| | Seconds |
|---|---|
| With `no-slices`, in the test beside it | 0.50, 0.41 |
| Every part is damaged at one home (with one more small job) | 0.91, 1.18 |
| And then at both (likewise) | 0.80, 1.13 |
| A home is killed just before the job | 4.60, 4.72 |

The last is the 4 s after which a site counts as dark. Jobs that come later do not pay it. A whole night after a lost home was not measured here.

A tiny query took these milliseconds of CPU in the whole cluster, as means of 15 jobs, in turns. The difference is within the noise.

| | Default | `no-slices` |
|---|---|---|
| Its table has no series | 245, 208 | 231, 232, 203 |
| Its table has a series of 30 slices | 253, 218, 207 | 215, 231, 233 |

The table leaves out the cluster's first 15 jobs, which took 18 s together, whichever placement went first. The cause was not found.

**Where links are free, slices can lose.** A rollup of 30 days and 1.8 million rows read 30 slices, in which most keys recur each day.

| | Wall seconds | CPU seconds |
|---|---|---|
| With slices | 1.76, 0.92, 1.04 | 2.64, 1.66, 1.48 |
| `no-slices` | 1.16, 0.40, 0.43 | 2.12, 0.89, 0.86 |

The test's one range of homes put every slice on one slot, where the rows had three. The CPU was not profiled, and nodes may have remembered
some of the repeated maps. The next step is to store slices as sorted, indexed files that a combine reads with no map. It was not tried.
The driver also does not ask whether a slice is quicker to read than its rows are to send.

## What went wrong

- The first proposer took it for granted that every offered slice had the right recipe. The simulator offers others too. The rules refused the proposal for
  ever, and the job never ended. Hence a refusal now feeds the stage with no slices.
- A batch has parts of neighbouring ranges, so it is no fair sample of its share. An ordinary key could look hot in a glimpse, and a new plan would then give the
  slices up. This was foreseen and not seen. A share with slices gives no glimpse.
- A fault test hung once in seven runs. Its dark site had been noticed before the pin, and the job rightly waited for more rows of the newest day. The test now has a later day.

## Tests

`TestSlices` in the simulator offers slices that overlap, are stale or have another recipe, and drops, damages and outdates them during the usual storms.
Half of its seeds choose slices at random. 2,000 seeds passed. Each of seven planted bugs is caught within 14 seeds: one for each of the four checks, two in
what is scanned, and a lost slice that is waited for. The simulator puts slices straight on the disks, so only the tests on real processes run a slice's own job.

## Left open

- A plan that forgoes a filter for the sake of slices stays so if both of their homes turn out to be lost. That job may send more than a cold one.
- A new feed throws its stage's exchange away, however little of it the lost slice was.

## An independent test

A tester (a model) that wrote none of this spent about a quarter of an hour on it. It used the command line and three sites of one node, and let braid make the slices.
Each answer was compared with DuckDB's, and `explain` showed whether slices were read. None was wrong, and no job failed or hung because of a slice.

| Read slices | Had slices of a like job beside them, and read none |
|---|---|
| Rollups by a partition, a `TIMESTAMP` and a `TIMESTAMPTZ`, after late loads with NULL times and with rows past midnight | `OR`, `NOT`, `IN` and `NOT IN` with NULL, `<>` and `NOT BETWEEN` on dates |
| Left, full and inner self-joins; window functions; a view with a macro; an added `HAVING`; overlapping sides of a `UNION ALL` | Bounds with offsets, `AT TIME ZONE`, and a second date column that cuts a load |
| After a replace, a revert and a new column; after a drain and a removal; during a cut and a kill | A redefined macro, and a date filter above a window function |
| Beside rows outside the window on which the Map would fail | A column that was dropped and loaded again, and then widened |
| A job in Tokyo's time zone; `--allow-partial`; a second user; after a detach | The same SQL in other time zones; a table with attached and loaded rows |

The files of slices had left the disks within 10 s of a column's drop, and of the table's.
A heal and a restore were not tried. A table that was dropped and made again gave the right rows, but its series had lapsed before the drop.

It found two faults in `run/slicer`, neither of which changes an answer. The series of a dropped table stayed, and logged an error at every look.
A series that scans a dropped column sliced its whole window again, and no job read that.
