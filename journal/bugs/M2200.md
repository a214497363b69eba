# M2200: a query for the missing site's rows of a partial SQL table finds none, and is not marked as partial

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, by reading how a direct read chooses its segments.

## How it showed

Site b is late, so the night's `INSERT OVERWRITE daily PARTITION (day = ...)` is run with `--allow-partial`. A query for that whole day warns that it is partial, as it should.
A query for that day with a filter that only b's rows would pass, such as `depot = 'lagos'` or `k > 100`, gives no rows or a count of 0, with exit code 0 and no warning.
Over several days it gives a total that lacks the day. So the mark is lost for exactly the queries whose answers are the most wrong.
Direct reads and jobs both do it, every time, with no fault. `INSERT INTO` does the same.

## The promise

Promise 6b: if `--allow-partial` left a site out, that output and all that is made from it are marked. docs/late-data.md says "so is everything computed from it".
docs/segments.md says that a query is marked "only if a segment that it reads was written that way". That is sound for a filter that rules out the day, but not for this one, which names it.

## The cause

`source.parts` (internal/serve/service/segments.go) and `driver.ChooseSegments` first skip segments by `TableSnapshot.Passing`, and then take `Partial` and the warnings from the jobs of those that are left.
A segment's bounds describe the rows that it has, and say nothing of the rows that it lacks. By reading, warnings of missing dates (`DoubtsOf`) are lost in the same way.

## The fix

The head of a table's log lists its partial statements (`ledger/segment_partial.go`). Each marks the partition that an overwrite names, or else the whole table, whatever the bounds of its segments. Jobs, direct reads and downloads all ask `TableSnapshot.Lacking`.

A mark ends once every partition that its statement changed has been overwritten or emptied. If it named none and changed none, that takes an overwrite of the whole table.
We did not demand that of every statement without a `PARTITION` clause, since repeating one night's dynamic overwrite would then never have cleared the table.

## What is left

Warnings of missing dates still go only with segments. A night's `INSERT` that runs too early, finds nothing and is repeated would otherwise warn for good, and wrongly.

## What it cost

After a partial statement that names no partition, queries of other days are marked too, and the SQL protocols refuse those unless they allow partial results. The head grows by at most about 32 KB.

## The test

`internal/ledger/segment_partial_test.go`, and the scripts of M2200, M2201 and M2225 in `check/bugs`.
