# B11: A job fails on a cast of rows that a join or a subquery has ruled out, where DuckDB answers

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/strict-binder.md (seeds 9719 and 9775, "not fixed"; both still fail). After failing runs, docs/sql.md gained three exceptions (`e5a6d04`, `2bff7f4`, `fa0193a`) and the oracle three excuses (`e8fd4c4`, `eea2d17`, `2bff7f4`).
docs/sql.md opens with "Its answer is DuckDB's". The two seeds are odd, but the class is not: `WITH n AS (SELECT u.* FROM u JOIN w USING (k)) SELECT … FROM n WHERE val::INT > 5`,
the usual way to read a table of attributes, fails on rows that the join drops. It is never a wrong answer. DuckDB's own success there is partly its optimizer's luck.
A guard in a plain subquery or WITH entry held in all twelve forms that I tried. The cause is `predicate-pushdown` in internal/plan/rewrite. Push a filter that can fail below a join only
inside `TRY`, keeping the rows on which it fails, and test it again above. An empty IN list needs the same for the join's key.
Reproduced 2 of 2 times with B11_cast_fails_on_rows_that_duckdb_never_tries.py.

## The fix

A condition that may fail is tried twice (`rel/failing.go`). Where the rows lie it is inside `TRY`, and keeps those on which it fails. After the joins and filters that it was written above, it is tried
as it stands, behind an `OFFSET 0` so that a task's DuckDB cannot move it down again. Splits are skipped, and sites waited for, by the condition as it was written. The operand of an IN that may fail is computed only if the subquery has rows.

"May fail" means whatever is not known to be safe ([M7](M7.md)). A join's key is still computed before the join, as in DuckDB.

## What it cost

Such a condition is computed twice, and its columns cross the links with the rows. Such an IN may take a further stage. Braid now answers some queries on which DuckDB fails.

## The test

`TestAConditionDoesNotFailOnRowsThatWereDroppedBelowIt` in `internal/plan`, which failed without the fix. `TestAConditionStillFailsOnRowsThatReachIt` guards the other side.

## Attempts to break it

An independent reader ran 21 queries on two sites and compared them with DuckDB. Fourteen gave its answer, among them casts under OR, NOT and IN, of a list's item and a struct's field, and above outer joins and a HAVING. One failed in both,
as it should, and one was refused for its `random()`.

Five failed where DuckDB answers, since the first fix went by a list of what can fail: text compared with a DATE, text compared with a column of numbers, a cast to a narrow DECIMAL, a cast of a list of text, and `chr`. That was fixed as [M7](M7.md).
