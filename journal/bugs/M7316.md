# M7316: A `MERGE ... BY NAME` that waits for its input leaves out a column which that input brings.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

Wrong rows in a SQL table, with exit code 0 and no warning. Plain use. Promise 75: "The table ends up as DuckDB's would" (19i of check/promises.md).

A SQL table has a column `note`, which its loaded source is to have from tonight. The night's `MERGE ... UPDATE BY NAME ... INSERT BY NAME` is submitted before the day has been loaded, and waits, as docs/tables.md expects.
The day comes with its notes, and the `MERGE` finishes. The inserted row has a NULL note, and the updated row keeps its old one. Submitted after the load, the same statement writes both.
A waiting `INSERT ... BY NAME` fails in that case, and changes nothing.

## The cause

`internal/plan/dml` turns `BY NAME` into a list of the source's columns at submission, and the job is planned again at its pin from that text. `fromQuery` in `insert.go` adds `* EXCLUDE (...)`, so that a new column fails the job. A `MERGE` has no such guard.

## The fix

A `MERGE ...
BY NAME` records its target's columns (`WrittenValues.ByName`).
It fails at its pin, and changes nothing, if a table that it reads has gained one of them since.
A folder's retry rewrites it for the new columns.

It adds a stored field.
The statement also fails that once if its source would not have selected the new column.

## The test

`check/bugs/M7316_waiting_merge_by_name_drops_a_new_column.py`.
