# Dynamic filters

## The problem

Splits were pruned only by literals. `ts > (SELECT max(ts) FROM model)` and a join to a calendar read every day that was ever loaded ([M3590](bugs/M3590.md)).
And a filter on `item` reached one fact table, but not the others that share its key.

## Options

| Way | For | Against |
|---|---|---|
| Each site's lead reads the broadcast, and prunes by it | No value reaches the driver. A rerun of the small stage redoes its readers anyway | The driver chooses slices and copies before any lead has the broadcast, and a side that reads one can have no slice |
| Bind the query again with the values as literals | Every logical rule sees them | The join order may change under stages that have begun. It suits only one-row subqueries |
| **The tree says which scans depend on which small inputs, and only those scans wait** | One mechanism for subqueries, key lists and bounds. No stage is undone | A filter does not enter a shared WITH entry |

The small stage's reducer runs a query that the planner wrote, and its text comes back with the part's report. That costs no round trip.

Values that have gone into a stage's SQL are not covered by rule 4, which redoes the readers of a part that came out differently. So a source must give the same rows on every run.
A driver that takes over gets the values from the sites, with the name of the pin that they hold for.

Waiting for late sites is decided before anything runs, from the text alone. The values only narrow what that text allows, so a job waits for at least what it reads.

## What each part gains

All were measured on cores that other work shared, so bytes and counts are reliable and times are not.

| Change | Case | Before | After |
|---|---|---|---|
| Pruning and folding | One day of 60, picked by a subquery, on two sites (`check/bugs/M3590*`; one run) | 40 batches | 2 batches, as for the literal; 0.041 CPU seconds against its 0.033 |
| Left joins wait for inner joins | TPC-DS 80, scale 1, `TestScenario` | 13.7 MB | 2.7 MB |
| An OR passes a GROUP BY | TPC-DS 4 and 11, likewise | 22.9 and 8.1 MB | 11.7 and 3.1 MB |
| Dynamic filters | TPC-DS 40, likewise. The left join's new place alone had raised it from 0.28 to 0.74 MB | 0.74 MB | 0.19 MB |

[Joining at home](joining-at-home.md) has both suites at scale 5, with all the rules together.

## Wrong guesses

- **Any source under 2 MB seemed free,** since its own join would broadcast it. But TPC-DS 12, whose join is a shuffle, went from 0.02 to 2.0 MB.
  I blamed a filter that read the broadcast, and limited those to 128 KB, which changed nothing there. The scan waits by listing the source among its broadcasts, and the router sent it to every site while the job was planned again.
  It now holds back such a part of over 16 KB until a reader has begun.
- **Hoping that an input is small** had parts of `orders` gathered, whose measured size then made a broadcast look a little cheaper than a Bloom filter. It was dearer: TPC-H 21 went from 16 to 24 MB. A source must now be small by the plain guess.

## What is left

- **Waiting, and the listing of attached files,** still go by the text alone. To narrow them, the subquery must run on a pin of its own tables before the large table is pinned, and the second pin must keep the first one's versions.
- **Statistics** are narrowed once, by literals. After a day is found, the job is still planned from the distinct counts of all days, and never takes the short way.
- **A shared WITH entry** could take the OR of its readers' filters, as `cte-predicates` does.
- **A source of over 128 KB** could filter distant scans through a Bloom filter of its keys.
- **A join's estimate** counts a distant filter's selectivity a second time.
