# G1: A quoted name injects SQL, and a reader can forge other users' answers

Kind: security
Status: fixed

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

## The fix

`syntax.Print` is the one way from a tree to SQL that runs. It refuses the three kinds of name that DuckDB prints without quotes: a window function's, an operator's
schema and a parameter's. They were found by printing a hostile name in each place of the grammar that takes one. In case there is a fourth, it then parses its own text, which must be one SELECT
that names no table, and calls nothing forbidden, that the tree did not. `Sandbox.Describe` runs one prepared statement, so no text of a user's reaches the shared DuckDB as a script.
`Print` also writes a field's name with an apostrophe itself.

## What it cost

One more parse for each query that is printed.

## The test

`TestAQuotedNameCannotAddStatements` in `internal/serve/pgwire/catalog`, `TestPrintedSQLIsCheckedAgain` in `internal/plan`, and the case of the apostrophe in `TestAnswersAreDuckDBs`. Each failed without the fix.

## Attempts to break it

An independent reader put quotes and semicolons into the names of columns, windows, lambdas' parameters, structs' fields, types' fields and an ENUM's values, in queries that are printed whole. Each gave DuckDB's answer.
The second parse made the test of mutated queries panic on some of its other seeds, such as 9775. That test is mended.

A second reader put a statement into 17 further names and strings of queries that stay on the node: collations, types, named arguments, `RENAME`, `EXCLUDE`, a sample's method, `AT`, a pivot's aliases, `COLUMNS` and `regclass`. None left anything for the next query.
