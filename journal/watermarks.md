# Watermarks

## The problem

A stream that was 12 hours behind gave yesterday's job 120 of 144 rows ([M3420](bugs/M3420.md)), while five of nine harmless events held the night. Both come from one cause: braid judged a site by the names of its partitions, and a name says nothing of how much of the date is there.

## With no declaration: which dates stay open

A date that comes piece by piece must stay open, and a site that loads each day at once must need nothing new. The question is what shows the difference. These were weighed by reasoning and against the recorded check's workloads; only the last two were built.

| Rule | Why not |
|---|---|
| Any second load of the date | A forgotten file, or a late site's catch-up in two commands, would hold every rerun |
| Pieces that arrived over more than an hour | It is right for live streams, but misses one that catches up in a burst, and a loop that a job interrupts. It also makes verdicts depend on clocks |
| The rows' times stop short of the day's end | An office's rows always do. It would be one more guess about habits |
| Several loads on two of the last three dates | Built first. A nightly load that brings stragglers of the day before has that form, and so has a site whose load failed twice in three nights |
| **Three deliveries of the date or of the one before, counted only while it was the site's newest** | Chosen. It misses a site that uses exactly two, and a stream's first two pieces ([M2350](bugs/M2350.md)) |

One listing may find a whole day of a stream, so attached partitions are counted by their commits, or by the hours over which their files were written. A first listing of one commit shows nothing. That is taken for a stream only if another site has rows of today in a table partitioned by the rows' time.

A tester who had not written this then tried for short answers. Three were mended: one wrong row after a day's second piece, a site listed once beside a stream that had also stopped, and a log file that grows. These were left, since any rule for them would hold sound nights:

- A month's partition, or none. A nightly batch commits to those many times too, and its last row says no more than a stream's.
- One label that stops while the site's others go on. A depot that opens at eight would hold each night until then.
- Tables that were all compacted before their first listing, at sites of which none has begun today. Nothing then shows a stream.
- A stream whose last two dates were both replaced.
- A date that is dropped and then loaded again in pieces, while the site has later rows.

A job without an upper bound does not wait for an open date, unless a stream has lately fallen behind. Otherwise `SELECT count(*)` would hang after anyone had loaded last year's files in a loop.

The table's outline, by which waiting jobs sleep, now has three loads of each partition instead of one. So a partition wakes them up to three times.

## With a declaration: where the watermark comes from

| Source | Decision |
|---|---|
| The greatest time, as in Spark | One row from a wrong clock releases every job |
| Each file's least time | Safe against many wrong rows, but one late row in each batch holds it back for good |
| **The second latest row** | Chosen. `Stats.Second` is merged from the files' bounds as a load is summed up, so it needs no pass over the rows, and works for Iceberg and Delta. It lags by up to one file. Loads from before it fall back on their least time |

Rows that arrived before their own time are ignored, which also covers a device that is always ahead, while the stream is live. A load does not count while an earlier one is under way, since a site that catches up runs many side by side.
If an Iceberg writer states its progress, rows are ignored: the Kafka sink knows of a lagging partition, which rows cannot show.

A seal moves the watermark only if it leaves no gap. The first design let any seal do so, and next week's holiday would then have released every job until then.
A tester then found that the seal of a date in Tokyo's time vouched for nine more hours of UTC (126 of 144 rows). A seal now ends as much sooner as the site's rows begin before their partitions.

`--through` is kept in the table's head. It cannot be a field of a load, since it needs no files and must outlive them. It is a write of its own after the commit, so a loader that dies between the two only makes jobs wait.

## Finding a query's bound

The planner could already tell whether a filter may pass a partition such as `ts_day=2027-01-04`, for any expression and wherever the filter stands. So the search asks about days, then the hours of the last day that passed, and then minutes. A job whose sites have passed the first answer asks once.
Taking the bound from the syntax would have needed a second analysis of casts, `date_trunc`, zones and joined constants.

## Reading up to the lowest watermark

The first design never made a job without a bound wait. That gave short answers through staging tables ([M3423](bugs/M3423.md)), so it now waits for the last midnight.

The cutoff is stored in the job's pin, and the planner turns each reading of the table into a subquery with that filter. So slices, copies and shared maps see an ordinary condition, and are exact without knowing of it. The price is that such a job's recipe changes with the cutoff, so it reads no slices unless the column is the partitions' date. No filter is added if no row is that late.
Pinning only the loads below the watermark was rejected, since a load straddles it. Direct reads serve only outputs, which were cut when they were made.

## What was not deleted

A declared table uses none of the guesses. But each of them still stands between an undeclared table and a short answer that open dates do not cover: a missing hour in the middle of a day, a missing region, or a skipped date. So all stay.
