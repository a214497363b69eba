# M1: A drain waits for every job that began before it, however long that job lives

Kind: crash or hang
Status: fixed

## How it showed, and its cause

Seeds 1800, 1843 and 1844 of the recorded check took over 90 s to retire a site, and last waited for "jobs that may still use it". Promise 31 says that a drain ends while jobs go on.
`jobObstacles` (internal/serve/membership/obstacles.go) counted each open job that was submitted before the drain, was driven at the site, or had pinned rows there. A job kept reading the
leaving site's copy after its rows had moved to the heir, so one that ran for hours held the drain for hours. Nothing was lost, and cancelling the job ended the wait.

## The fix

A drain now waits for copies, and never for jobs. It ends once every row that the tables or a job's pin have at the site is at the heir too (`ledger/moved_pin.go`).
Rows that were dropped or replaced after a job pinned them move with the rest, and the heir keeps its copy for every pin that has those rows.

Jobs go on using the site until it has gone. One that then waits for it begins a new attempt with the same pin, and with `Job.MovedBy`, a later version of each table that says only where the pinned
rows lie (`followMoves` in `driver/reread.go`). A job that was driven there is taken over, and pieces that lay there are made again, as after any loss of a site. To start jobs again during the drain was the
other choice. It would throw away the work of a job that is about to end, also for a drain that is then undone, and would make the drain depend on each job's driver.

A job from before the drain can now publish at the site between `braid drain` and `braid remove`. The removal waits for the copies of such an output, where it would have been refused (`outputsAt`).

Two kinds of pinned rows can have no copy at an heir: those at a site that was given none, and attached files, which braid does not own. To start such a job again by itself would run it without a site's rows,
perhaps between a `detach` and the `attach` that follows. So the drain names the job, and `braid retry` releases it at once. It does the same for dropped rows that the site has lost ([M240](M240.md)).

## What it cost

A job that still needs the site when it is removed loses its work and about ten seconds. A pinned row that was dropped crosses the link to the heir.
A job's record has a new field. A lead reads that record before it looks up the splits of any attempt but the first.

## The test

M1_drain_waits_for_a_long_job.py, which printed BUG before. `TestAJobOutlivesTheSiteAtWhichItPinnedItsRows` removes the site that drives a job and has its rows, some of them dropped, and checks the answer.
`TestAJobReadsItsPinnedRowsOnceThroughMovesDropsAndReplacements` holds jobs' splits against their pins in random histories.
`TestARemovalWaitsOnlyForAnOutputThatWasPublishedDuringTheDrain` guards the wait for a new output. [M101](M101.md) is the same bug for a node.

## Attempts to break it

An independent reader held jobs on real clusters of five and six sites, by keeping a site that they joined with switched off, and compared their answers with DuckDB's or with known sums. In two random histories, 22 jobs were pinned between loads, replacements, reverts and drops,
while a drain was undone and begun again, the heir was drained in turn, the table was dropped and a driver's site was killed. Some read a made table, and some were driven at the leaving site. Nine started again, and all were right.
So were jobs whose rows expired, were equal to the heir's own, or had all moved before `remove --force`, and one that waited for a late site until after the removal. One whose rows had not moved before `--force` failed, and said why.
A heal gave a wrong answer, [M242](M242.md), and lost rows held the drain without a word, [M240](M240.md). No rule can bar an heir from some tables yet, so that was not tried.

The wait for a job that has pinned attached files cannot be avoided without harm. Braid has no copy of a Parquet file that it reads in place, and the heir need not be able to reach it, so the pin cannot outlive the site. If the drain went on, the job would either fail,
or start again on a listing that may lack those rows, since only the operator knows whether they have been attached elsewhere. That operator has to detach them anyway. In a real run the drain named the job, ended a second after `braid retry`, and the job was right.
