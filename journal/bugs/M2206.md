# M2206: `braid jobs --stale` omits a day of a SQL table that lacks late rows, once the table has been compacted or if the day had no rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, by reading how stale outputs are found.

## How it showed

The daily table of docs/tables.md gets one `INSERT OVERWRITE` each night. Late rows come for one day, and `braid jobs --stale` lists that day's statement, as it should.
Then braid compacts the table by itself, and frees the old files an hour later. From then on the list is empty, though the day still has a sum of 1 for 1,001. `braid get daily` has no warning either.

A statement that wrote no rows is not listed even without a compaction, after late rows have come that it would have written. So a backfill that goes by the list leaves such days short for good.
It shows every time, with no fault. The script shortens two times of the policy, only so as not to wait an hour.

## The promise

docs/monitoring.md answers "Which outputs lack late rows?" with this command, and says of a table that has been written to: "The `INSERT` whose input changed is listed". That list is the only sign for such a table. See also promise 42.

## The cause

`staleness.outputs` and `staleness.input` (internal/serve/service/stale.go) look only at jobs whose own files are kept, and pass over compactions.
A statement whose rows were compacted, or that had none, has no files, though its work still stands (`Job.OutlivesItsFiles`).

## The fix

`jobs --stale` and `status` now judge every statement whose work stands, whether or not it has files (`ledger/segment_standing.go`). They go by the records of where each statement wrote, which a table already keeps for the order of its writes.
A statement stands until later ones have overwritten all that it named or changed, or the same query has been run again for the same night.

A statement without files is judged only while it is in the job history, and among its table's last 1,024. That is [M2641](M2641.md).

## What it cost

A listing reads those records and their jobs, and may plan each of those jobs again. Nothing new is stored.

## The test

`TestAStatementsWorkStandsUntilItIsOverwrittenOrDoneAgain` in `internal/ledger`. The script of M2206 in `check/bugs`, which shows the bug without the fix.
