# Join order within a task

**Conclusion.** A task's DuckDB runs joins in the order written: its `join_order` optimizer is off. The one exception is a step that
braid does not split and that has a join with no equality in its own clause, such as a comma. That step's SQL carries the comment
`/*+ reorder_joins */`, which turns the optimizer on for that statement. Braid's own ordering had the same fault on tables without
statistics, and now keeps to the order in which their equalities were written (`2afdd92`).

## The problem

TPC-DS 64 at scale factor 0.1 spilled until the disk was full. A smaller query shows why:

    FROM ship JOIN place a ON src = a.id JOIN place b ON dst = b.id WHERE a.country = b.country

Braid knows from the tables' statistics that there are few countries, and writes `(ship JOIN a) JOIN b`. The task's DuckDB then
ordered the joins again. It reads braid's rows through a table function that gives a count of rows and nothing more, so every column
looks unique, and `a JOIN b` on the country looks like the smallest join. With 100,000 places in 10 countries it has 1,000 million rows.

## The options

1. **On,** as it was.
2. **Off** everywhere.
3. **Off, but for a hint** on unsplit SQL that would otherwise begin with a cross product. Chosen.

The first two are the third with `asWritten` in `engine.setJoinOrder` held at false or true, which is how they were run. For split
TPC queries no hint is written, so 2 and 3 are the same there. The figures are the CPU time of all tasks, on four cores of a machine
that was shared and heavily loaded, with 8 GB of tmpfs for spilling and 30 s on the clock for each query.

| | On | Off | Hint |
|---|---|---|---|
| The query above, 300,000 shipments | 15.8 s | | 0.3 s |
| The same, unsplit | spills | no spill | no spill |
| `FROM place a, place b, ship WHERE src = a.id AND dst = b.id`, unsplit | no spill | spills | no spill |
| TPC-DS 64, scale factor 0.1 | failed at 7.1 GiB of spill | | 0.8 s |
| TPC-DS 64, scale factor 1 | not tried | | 2.3 s |
| TPC-DS 72, scale factor 1 | stopped after 29 s | | 2.8 s |
| The other 119, scale factor 1 | 153 s | | 140 s |
| All 121 forced to run unsplit, scale factor 0.1 | 94 s | 102 s and unfinished | 97 s |
| of which TPC-DS 18 | | 9.8 s | 0.5 s |
| of which TPC-DS 64 | | stopped after 30 s | 1.3 s |

At scale factor 1 no query lost more than 0.4 s by the change, and all 121 equalled DuckDB's answers. (TPC-DS 4 first ran out of
its 30 s on the clock, with no more CPU time than before, and passed when run alone.) Query 72 was a second victim that nobody had
seen. Option 2 fails because DuckDB's join ordering is also what turns a list of commas into joins.

Telling DuckDB the counts of distinct values would be better than any of these, but its C interface has no way for a table function
to give them.

## Braid's own order

With statistics, braid did not join on the country first. Without them it did, for the same reason as DuckDB, and the task ran out of
memory. That is a common case, since a job's output has no statistics when another job reads it.

The harm needs a cycle among the joins: only then is there a choice of which equality to leave as a mere filter. So an equality on
a column without statistics is not used to join two inputs if they are connected anyway, by equalities that have statistics or were
written earlier. Queries without a cycle, and tables with statistics, are planned as before. I considered keeping to the written order
whenever statistics are missing, and did not build it: a small, filtered table that is written last would no longer be joined first.

## Wrong guesses

- I expected the bad order to spill, and wrote the test as a ban on spilling. In a map task DuckDB streams the 1,000 million pairs
  instead, and the test passed without the fix. It now also limits the tasks' CPU time to ten times that of the same joins without
  the third equality.
- A condition that overflows on any two places that no shipment connects would have been an exact limit on work. It did not
  overflow under the bad order.

## What is left

- An unsplit step with commas is still ordered blindly, as is the rest of the statement that holds it. Writing `JOIN ... ON` avoids that.
- An unsplit step with `JOIN ... ON` in a bad order now runs in that order.
- Statistics of job outputs would remove the need to guess from the order of the text.
