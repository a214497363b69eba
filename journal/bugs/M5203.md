# M5203: A dynamic filter drops part of a group, and the job fails on a division by zero that the data does not have.

Kind: other promise
Status: open

## Who found it

The tester of plans and waits, at a97ca6ca.

## How it showed

Other promise. Plain use. docs/planner.md: "The plan changes how many bytes cross the links, and never the answer".

The query computes `1000 * sum(clicked) // sum(viewed)` for each ad over `views UNION ALL clicks`, and joins that to the ads of one campaign. Every ad has views, so no group divides by zero, and DuckDB gives 44 rows. Braid fails with "Division by zero". It answers with `--placement priced,no-findings`, and so did c29452b6. This is not the case that docs/sql.md allows, of an expression on a row that DuckDB would skip: the failing group does not exist in the data. It repeated 3 times in 3.

## The cause

`sink` in internal/plan/rewrite/dynamic.go takes the campaign's keys through the `GROUP BY` and into each branch of the union. The large table gets the filter. The small one does not, by `leastSourceRatio` or `worthWaiting`. The other ads' groups then have clicks and no views, and the division runs before the join drops them.

## The fix

None yet. The finder proposed this. Whenever a filter is used below a `GROUP BY` or a window, apply it again directly above that step, so that no later expression sees a partial group.

## The test

`check/bugs/M5203_dynamic_filter_leaves_half_a_group_and_the_job_fails.py`.
