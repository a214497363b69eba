# M5912: A SQL table with a column named `braid_rejected_line` loses its rows in every job.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Wrong answer. Plain use, with a rare name. CHANGELOG.md reserves that name only in files.

`CREATE TABLE t AS SELECT range AS id, range + 1 AS braid_rejected_line FROM range(5)` succeeds with five rows. `SELECT count(*) FROM t` gives 0, with no warning. It repeated 3 times in 3.

## The cause

`separateRejects` in internal/plan/rejects.go goes by `piece.MayHaveRejects`, which looks only at the columns' names, for any kind of table.

## The fix

No query's output may have a column with either of the two names that braid keeps for rejected lines.

## What it cost, and what is left

A table that an earlier release made with such a column still hides those rows. `braid get` has them.

## The test

`check/bugs/M5912_sql_table_with_a_reserved_column_name_hides_its_rows.py`.
