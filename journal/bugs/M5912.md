# M5912: A SQL table with a column named `braid_rejected_line` loses its rows in every job.

Kind: wrong answer
Status: open

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Wrong answer. Plain use, with a rare name. CHANGELOG.md reserves that name only in files.

`CREATE TABLE t AS SELECT range AS id, range + 1 AS braid_rejected_line FROM range(5)` succeeds with five rows. `SELECT count(*) FROM t` gives 0, with no warning. It repeated 3 times in 3.

## The cause

`separateRejects` in internal/plan/rejects.go goes by `piece.MayHaveRejects`, which looks only at the columns' names, for any kind of table.

## The fix

None yet. The finder proposed this. Refuse the two names in every output, or mark the tables that have rejected lines by a flag.

## The test

`check/bugs/M5912_sql_table_with_a_reserved_column_name_hides_its_rows.py`.
