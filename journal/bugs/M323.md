# M323: A running job loses rows that it had pinned, because it starts again for a delayed load

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who runs the recorded check found it in seeds 9303 and 9304, and repeated it. A job was running while site b was cut off. A partition was dropped, and then b began a load. When b was back the job started again, and finished without the dropped rows.
There were two causes. Any load of a site with a delayed notice restarted the job, also one that began after the pin. And a restart let go of the pin, and took the table as it was by then. So did the restart of a job that has lost its converted splits.

## The fix

The ledger records when each delayed command began, by its site's time, and which version of the table it had seen. The driver asks the site for its time, and counts back by its own monotonic clock to the pin. A command that surely began later does not restart the job.
Every doubt counts as "before": a slow or missing answer, a clock that has been ahead, or a driver that took over after the command began.

A job that does start again holds on to its first pin until it has the next (`driver/kept.go`). A table that has lost rows or a column which the job may read stays as it was first pinned.
If the job started again for that very table, no version has both the old rows and the late load, so the job fails and says why.

## What it cost

[M325](M325.md) and [M326](M326.md) have since removed most of the failures that are described here.
That job fails and needs `braid retry`, where it used to finish on the newer rows. It takes a load that began before the pin at a site that could not record it, and a drop, a replacement or an expiry of rows that the job reads in that table.
The late load may itself be that replacement. A job with `--allow-partial` fails for such a loss in any of its tables. Reading the first pin's rows together with the late load's was considered and not built: it would count rows twice if the load is their correction.
The ledger has a new key for each table and site with delayed notices, and two new fields in a job. Wire version 8 has the new call `outbox.Time`. The site's time has the limit that [M394](M394.md) describes.

## The test

`TestAJobStartsAgainOnlyForALoadThatMayHaveBegunBeforeItsPin` and `TestAJobThatStartsAgainKeepsWhatItHadPinnedOrFails` in `internal/run/driver`, and `TestATimeFromAClockThatWasAheadStillGrowsOld` in `internal/storage/outbox`.
Each was seen to fail with its part of the fix taken out. The tester's script gives 111 with the fix, and gave 1110 without it. The recorded check's seeds were not run again.

## Attempts to break it

An independent tester ran 28 jobs on a real cluster of three sites across a cut, with drops of partitions, columns and whole tables, replacements, reloads and redefined views, and in half of them killed each node in turn. Every job gave the pinned rows, with the late load where it began first, or failed with a reason; none answered wrongly. A job also fails if another table that it reads has been dropped whole, and the delivery of delayed notices has become slower (see [M382](M382.md)).

## Since then

[Provisional pins](../provisional-pins.md) replaced this fix. [Its tests changed](../changed-tests/provisional-pins.md) with it.
