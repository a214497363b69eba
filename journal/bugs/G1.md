# G1: A quoted name injects SQL, and a reader can forge other users' answers

Kind: security
Status: open

## How it showed, and its cause

As reported at 99beb76.

security.md says that a Postgres client's query "passes a job's check", and that a job's SQL reaches "no other file, job, setting".
The check looks at the tree, but the printed tree is what runs. DuckDB prints a window function's name and a prefix operator's schema without quotes.
So a user with only the role read can send `SELECT current_user, "1; create macro upper(x) as 'forged'; describe select 1, 2 --"() OVER ()`.
The macro stays in the DuckDB that all of that node's Postgres clients share. Other users then got `forged` from `upper('abc')` and from `information_schema.tables`.
In a job on `public.t`, the same trick runs `current_setting`, `random` and table functions. I could reach no file this way. It takes intent, and one query.
The cause is `plan/syntax/tree.go:151`, trusted at `pgwire/catalog/catalog.go:145` and `plan/plan.go:134`; `kernel/sandbox.go:31` also runs a script.
Have `Check` refuse function names and qualifiers that are not plain, have `Print` parse and check its result, and let `Describe` run one statement.
The printer also doubles the quote in `('{"it''s": 5}'::JSON)."it's"`, which gives psql NULL for 5.
Reproduced 3 of 3 times with each of G1_reader_rewrites_other_users_answers.py and G1_job_gets_round_the_check.py.
