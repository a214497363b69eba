# Tests changed with dynamic filters

`TestMutatedQueries` gained eight queries to mutate, which changed what its first seed draws. One draw had `count(t2.*)` after a join beside the bare name `t2`.
docs/sql.md lists that refusal, but `earnsRefusal` did not. It now accepts it, only for a query that has a join, that count, and the bare name or a `COLUMNS`.
The planner refused the same query before, and no seed was changed.

`TestEveryFieldIsInTheRecipeButThoseThatDecideNoRow` lists `Stage.Summary` among the fields that a recipe leaves out. It is a query on a finished part, and changes no row.

## Check

Another model, which wrote none of this, read the diffs. `TestMutatedQueries` accepts one refusal more, so it is looser by that case. But the old test was wrong: docs/sql.md lists the refusal, and the new case checks each of its conditions in the query's tree. No answer is excused.
The recipe's test is as strict, and the marked values are now looked for in summaries too.

## Colocated shuffles

The recipe's list also has `Stage.Colocated`, which only steers where groups are reduced.
Half of the mutated queries and of the marked runs now hide a column's least value where scaling hides its greatest. Otherwise every such column seemed to follow the sites, and the rule never applied. Their checks are the same.

The other model read this too. It found no check loosened, and notes that those runs now plan with other statistics, which is a change of workload.

## Check of the changes for colocated shuffles

Another model, which wrote none of this, read the diffs. The assertions are as strict: no comparison, refusal or seed changed, and the recipe's test still wants an exact list.
The workload did change. Half of the mutated and marked runs plan with other statistics, so the earlier plans of those runs are no longer tried.
One change is not listed above. `TestStarQueries` always hides the least values, and draws one more scale and one more kind of aggregate, so its seeds give other queries. It is newer than c29452b6.
