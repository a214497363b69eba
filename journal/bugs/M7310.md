# M7310: A `MERGE` that has waited for a late site brings back a row that a later `DELETE` has removed.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

Wrong rows in a SQL table, with exit code 0 for both statements. Plain use, with a late site. Promise 74: "Statements on one table take effect in the order of submission", and a write "that has waited or is retried" fails "if it would undo a later statement" (docs/sql.md).

A table has customer 7. The night's upsert has customer 7 among its rows too, and waits for a late site. Meanwhile `DELETE ... WHERE k = 7` finishes, and reports one row. The site loads, the `MERGE` finishes, and customer 7 is back.
If the `MERGE` also updates some other row, it fails as the manual says.

A waiting `INSERT OVERWRITE` of a new partition, and a waiting `MERGE`, were also seen to land after a later `DELETE` or `TRUNCATE` that would have taken their rows.

## The cause

`isOvertaken` in `internal/ledger/segment_order.go` judges a statement by the edit that it happened to make. The `MERGE` is pinned after the `DELETE`, finds no match, and only adds. With an empty `takesFrom()` it passes as a concurrent insert, before the later write sets are read.
The later statements' scans are tried only if `j.Reopened`, so a `DELETE` that found no rows holds back nothing that has merely waited.

## The fix

Only an insert that has been open all along may follow a later statement.
Any other write also fails if it adds rows to a partition that a later `DELETE`, `UPDATE` or `MERGE` has scanned, whether or not that found rows.
A `CREATE OR REPLACE` likewise counts a later statement that changed nothing.

It costs availability: such a write fails even if the later statement would not have matched its rows, since the check goes by partitions.

## The test

`check/bugs/M7310_waiting_merge_undoes_a_later_delete.py`, and
`TestAMergeThatOnlyAddsDoesNotFollowALaterDelete` in `internal/ledger`.
