# B11: A job fails on a cast of rows that a join or a subquery has ruled out, where DuckDB answers

Kind: broken promise
Status: open

## How it showed, and its cause

As reported at 99beb76.

Source: journal/strict-binder.md (seeds 9719 and 9775, "not fixed"; both still fail). After failing runs, docs/sql.md gained three exceptions (`e5a6d04`, `2bff7f4`, `fa0193a`) and the oracle three excuses (`e8fd4c4`, `eea2d17`, `2bff7f4`).
docs/sql.md opens with "Its answer is DuckDB's". The two seeds are odd, but the class is not: `WITH n AS (SELECT u.* FROM u JOIN w USING (k)) SELECT … FROM n WHERE val::INT > 5`,
the usual way to read a table of attributes, fails on rows that the join drops. It is never a wrong answer. DuckDB's own success there is partly its optimizer's luck.
A guard in a plain subquery or WITH entry held in all twelve forms that I tried. The cause is `predicate-pushdown` in internal/plan/rewrite. Push a filter that can fail below a join only
inside `TRY`, keeping the rows on which it fails, and test it again above. An empty IN list needs the same for the join's key.
Reproduced 2 of 2 times with B11_cast_fails_on_rows_that_duckdb_never_tries.py.
