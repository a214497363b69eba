# M2400: The retry of a night's write still adds its rows to a table that a later night has created again, or emptied

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fix for M2229 found it.

## How it showed

A folder empties a table and then fills it. One night's write fails on a bad row, and the next night succeeds. The first night is then repeated with `--retry`.
The command exits with 0, and the table has the rows of both nights. It takes no fault, and showed in every run, for two kinds of folder:

- `CREATE OR REPLACE TABLE t AS ...` and then `INSERT INTO t`.
- `TRUNCATE t` and then `INSERT OVERWRITE t PARTITION (night)`.

Two more cases showed once each, and are not in the script: `DELETE ... WHERE night < $night` before such an overwrite, and `braid retry` of a `MERGE` that only inserts, after a later `TRUNCATE` and `INSERT`.
The folder of M2229, with `TRUNCATE` and `INSERT INTO`, is rightly refused, and is the control.

## The promise

Promise 19m says "A user's nights keep their order, and a retry is refused if a later night has overtaken it". Statements on one table take effect in the order of submission (19c).

## The cause

Both causes are in what `overtaken`, in `internal/ledger/segment_order.go`, is told.

- A folder's statement is bound again at its retry, and so writes to the later night's table. `begin` notes that table's creator as having only added rows, and not as having replaced any. `refuseOutOfOrder` lets every insert pass.
- The later `TRUNCATE` finds no rows, so it leaves only `Order.Rewritten`. That is compared only for `j.Does(Append)`, and not for an overwrite or a `MERGE`.

## The proposed fix

Have `begin` note the creator with `Replaced: everywhere`, also in the case in which the retried write itself begins the log. Setting `Order.Rewritten` to the creator's `Seq` does that for both.
Compare `Order.Rewritten` for every reopened job that adds rows. Without the fix for [M2401](M2401.md), that would refuse more sound retries.

## The fix

A `CREATE OR REPLACE` counts as having written everywhere. A `DELETE`, `UPDATE` or `MERGE` stores the filters of its scans of the table, even if it found no rows, and any retried statement fails if one of them may pass a partition that it adds to.

## What it cost

Such a statement on a partitioned table is planned once more as it publishes, and stores up to 4 kB more. Larger filters count as passing everything.

## The test

`check/bugs/M2400_retried_insert_lands_in_a_later_nights_table.py`, which shows the bug without the fix.
