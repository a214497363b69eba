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
