# Waiting by default

**Conclusion.** A job needs every date that it cannot be shown not to read, and a site owes every date from its first until someone says otherwise.
The earlier rule was the reverse: a job waited for what braid could see that it named. Each round of review found more that braid could not see.
[docs/waiting.md](../docs/waiting.md) has the rules.

## Two questions of a query

| Question | Answered by | If it cannot tell |
|---|---|---|
| Which partitions may a scan read? | `reach.OfScan` tries the scan's conditions, as written, on the values in each name | That part of the condition is true, and the job waits for more |
| Which dates does the query ask for? | `reach.Trace` follows the table's columns up the syntax tree, through windows, outer joins, PIVOT and WITH entries | The scan's own filter stands in |

The first decides about everything that braid knows of: a date that another site has, a failed load, an open one. It is sound however poor the optimizer is, since a
filter that stays above a scan only makes the scan seem to read more. The second matters only for dates that no site has, or that are in the future. It need not be
sound as a filter, because it only adds to the wait, so it may pass through operators that no optimizer may.

A condition is no longer rewritten for statistics. That rewriting is what DuckDB refused to bind for text, and it read a folder's time in the job's zone.

## What went

The ten days after which a site counted as stopped; the ninety after which a gap was forgotten; the rule that a filter without a lower bound needs only the
newest date; the guess, from other sites' bounds, whether a filter on a timestamp names a gap; the sorting of failed loads into needed, older and astray; and the excuse of a draining site.

## When jobs now wait that did not

| Case | Remedy, which the job's status spells out |
|---|---|
| A site skipped a date, however long ago, and the job has no filter on the partition that rules it out | `braid seal` of those dates, once |
| A site has stopped loading, or is being drained | `braid declare TABLE --sites`, or its removal |
| A load has failed, in a table without dates too | Repeat it, or `braid forgo` |
| The filter's upper bound is today or later, within 40 days, as that of a month to date is, and the table has no record of loading night by night | End the filter at yesterday, or leave the upper bound out |

## A month to date

On 5 January every site has loaded the 4th, and a job asks for `month = 1`. If the table gets each day after that day's end, the night is sound and the job must run. If it gets each day as it goes, every site is late
with the 5th and the job must wait, as [J1](bugs/J1.md) checks. The partitions are the same in both cases, so no rule on names alone serves both.

The times of the loads do differ. So braid takes the least time from a day's start to its first load, over the table's latest ten days, and lets the job off a day that is not over and that, by this measure, cannot come
before the job would give up. A day that is over is always needed, and so is one that any site has, or that is all which the filter passes. The job warns of the day that it did not wait for.

A history that was loaded all at once is the same in the ledger in both cases, times included, and there the job waits. No rule can mend that: whichever of today or tomorrow it let off, there is a table with
the same ledger whose sites are all late with that day, and J1 plays both. So it does if a recent load replaced, healed, moved or attached rows, since their partition may have had rows sooner than its record says.

## What cannot be known

If no site has a date and no load of it was tried, a table that ends there and one whose sites are all late are the same in the ledger. A filter that is open to the future
must finish on the first, so it finishes on the second, with a warning once the date is over. The same holds for more files of a date that a site has begun. Only seals close these.

A filter counts as open if braid cannot work out its dates before the job runs: they come from another table's rows or a recursive query, or are compared inside a lambda or with an aggregate such as `max(day)`.
A date in an aggregate's `FILTER` does not narrow what the query reads. Such a job still waits for every date that any site has or has tried to load.

To read the other table first would not close this. A calendar of holidays or of all days names dates that the table will never have, and a join with it must finish; a table of one row that says "yesterday" is
the same to braid. The rows of a date that no site has, and none has tried to load, have left no sign in either case. A literal in the query is different only because it shows what its author expects.

## Attempts to break it

An independent reader tried 31 more spellings of a filter, with one site late and with all late, and read the code for layouts and sound nights that it misjudges. No job ran without a date that another site had.
These were found and fixed, each with a test that was seen to fail.

| What went wrong | Test |
|---|---|
| With every site late, a date was not awaited if its condition also read another column: under NOT, CASE, `coalesce` or IS TRUE, in a row such as `(day, depot)`, as one bound of BETWEEN, or after RENAME | `TestAConditionOnOtherColumnsTooStillNamesItsDates` |
| A month to date, or a range that ends today, waited on every sound night | `TestAMonthToDateNeedsNoDayThatTheTableNeverHasSoSoon` |
| A table of months that are named by their first days waited for 29 December | `TestMonthsMayBeNamedByTheirFirstDays` |
| A second date that is a cohort's was awaited like a night's | `TestNoSiteOwesAnotherSitesCohorts` |
| Once two days had expired, `make_date(year, month, day) = ` a recent date failed for want of them. The new filters saw its lower bound, and the expired rows' statistics could not rule it out | `TestAJobFailsForExpiredRowsJustIfItNamesTheirDates` |
| An expired date that was named only above a window gave a warning, and a short answer | The same |

The last two cost a second planning of a job that has a lower bound and whose scans may reach expired rows. The month to date costs safety in one case: sites that all begin to load a day sooner than they ever have are not awaited until one of them has it.
