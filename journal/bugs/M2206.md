# M2206: `braid jobs --stale` omits a day of a SQL table that lacks late rows, once the table has been compacted or if the day had no rows

Kind: wrong answer
Status: open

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

## The proposed fix

Judge every statement whose work still stands in a defined table, until its partitions are overwritten. Its record may leave the job history first, so a compaction should carry its statements' pins and partitions along.
