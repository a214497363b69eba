# Waiting by default

**Conclusion.** A job needs every date that it cannot be shown not to read, and a site owes every date from its first until someone says otherwise.
The earlier rule was the reverse: a job waited for what braid could see that it named. Each round of review found more that braid could not see.
[docs/sql.md](../docs/sql.md#what-a-job-waits-for) has the rules.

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
| The filter's upper bound is today or later, within 40 days: a month to date, or a year to date from late November | End the filter at yesterday, or leave the upper bound out |

The last is the dearest. On 5 January, with every site's 4th loaded, `month = 1` looks the same whether the 5th is due tomorrow or every site is late with it.

## What cannot be known

If no site has a date and no load of it was tried, a table that ends there and one whose sites are all late are the same in the ledger. A filter that is open to the future
must finish on the first, so it finishes on the second, with a warning once the date is over. The same holds for more files of a date that a site has begun. Only seals close these.
