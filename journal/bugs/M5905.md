# M5905: Any user can take the name `rejects.TABLE`, and so hide or forge a table's rejected lines for everybody.

Kind: security
Status: fixed

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Security. Plain use. "A quarantined line is in `rejects.TABLE` once" (check/promises.md, 165). Names have owners because "otherwise anyone could ... feed rows to its readers" (docs/sharing.md).

Bob has the role `submit`, and may not read `payments`. He runs `CREATE SCHEMA rejects` and `CREATE TABLE rejects.payments AS ...`. An administrator's `SELECT line FROM rejects.payments` then gives Bob's rows, here none, with no warning. It gave line 101 before. Jobs on the table still warn that "`FROM rejects.payments` lists them".
No ill will is needed, since `rejects` is a natural name for a schema of one's own. A job that mends rejected lines and inserts them would insert Bob's rows. It repeated 3 times in 3.

## The cause

`table` in internal/plan/expand/expand.go takes a name for rejected lines only if it is not defined, and `reserved` in internal/serve/service/define.go lacks the schema.

## The fix

The schema `rejects` is reserved. Where an earlier release let someone make it, a query is refused if its name could mean both that table and a loaded table's rejected lines.

## What it cost, and what is left

A program that creates a schema `rejects` must choose another name.

## The test

`check/bugs/M5905_any_user_can_take_the_name_of_a_tables_rejected_lines.py`.
