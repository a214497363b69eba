# M5702: A plain MERGE of ten rows takes a minute at 1,000 columns, and is refused at 1,500.

Kind: other promise
Status: open

## Who found it

The tester of the limits on one machine, at a97ca6ca.

## How it showed

Other promise, and minor. Plain use. The manual lets braid refuse a query that is too costly to plan, but the refusal says "If it is a simple one, please report it as a bug in braid". No limit on a table's columns is stated for `MERGE`.

The statement is `MERGE INTO t USING s ON t.c0 = s.c0 WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT`, and both sides have ten rows of `BIGINT`.

| Columns | `MERGE` | `DELETE` of one row | `CREATE TABLE ... AS` |
|---|---|---|---|
| 100 | 2.7 s | 0.5 s | 0.5 s |
| 300 | 21 s | 1.8 s | 1.0 s |
| 1,000 | 82 s, and 55 s on an idle node | 16 s | 3.1 s |
| 1,500 | Refused after 34 s | | 5.0 s |
| 2,000 | Refused after 29 s | 31 s | 6.8 s |

Most of these shared four cores with other work. The refusal repeated 2 times in 2. One `MERGE` of 1,000 columns on a busy node took 75 s to be accepted, and was still "being planned" after 112 s.

## The cause

Not traced. The times suggest a step of the planner that is quadratic in the columns, and that runs several times for one statement.

## The fix

None yet. The finder proposed this. Find that step with a profile, and add a wide `MERGE` to the planner's tests of cliffs.

## The test

`check/bugs/M5702_a_wide_table_cannot_be_merged_into.py`.
