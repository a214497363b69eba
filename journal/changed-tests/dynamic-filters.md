# Tests changed with dynamic filters

`TestMutatedQueries` gained eight queries to mutate, which changed what its first seed draws. One draw had `count(t2.*)` after a join beside the bare name `t2`.
docs/sql.md lists that refusal, but `earnsRefusal` did not. It now accepts it, only for a query that has a join, that count, and the bare name or a `COLUMNS`.
The planner refused the same query before, and no seed was changed.

`TestEveryFieldIsInTheRecipeButThoseThatDecideNoRow` lists `Stage.Summary` among the fields that a recipe leaves out. It is a query on a finished part, and changes no row.

Nobody but the author has checked this yet.
