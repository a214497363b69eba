# M2225: A query of a day that was written with `--allow-partial` can lack a site's rows and not be marked

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients found it, by reading `Located.Partial` and then trying it on a cluster.

## How it showed

A day of a SQL table is written with `--allow-partial` while site b is late. The statement warns, and so does a query of the whole day. These queries count 0 rows, and give no warning:

- A query of that day that filters for a key which only site b has, as a report on b's depot does.
- Any query, if the partial `INSERT OVERWRITE` found no rows, and so emptied the day.
- Any query, if a partial `DELETE ... WHERE k NOT IN (SELECT ...)` emptied the day, since it lacked b's keys.

So the mark is missing from the very answers that the late site changes most. It showed every time.

## The promise

Promise 6b and docs/late-data.md say that the output is marked as partial, "and so is everything computed from it". See also promises 4 and 39d.
docs/segments.md says that a query is marked "only if a segment that it reads was written that way". That describes the cause, and contradicts those promises.

## The cause

`Located.Partial` in `internal/ledger/segment_read.go` takes marks only from the jobs whose segments are left after pruning.
But the bounds of a partial segment say nothing of the rows that it lacks, and a commit with no rows has no segment at all. By reading, warnings of missing dates are lost in the same way.

## The fix

[M2200](M2200.md) has the fix, its cost and its tests.
