# M2229: The retry of a night's INSERT adds its rows to a table that a later night has emptied and filled

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients found it.

## How it showed

A folder has a `TRUNCATE` and then an `INSERT` of one day, which is a usual way to keep a table of current stock. One night, the `INSERT` fails, on a bad row or because a site is late.
The next night succeeds. The first night is then repeated with `--retry`, as in the Airflow example.
Its `TRUNCATE` has finished and does not run again, but its `INSERT` does. The command exits with 0, and the table has the rows of both nights.

It takes no fault, and showed every time. With `INSERT OVERWRITE` or `CREATE OR REPLACE TABLE`, the same retry is refused.
By reading, a `DELETE` of one day and an `INSERT` of it count that day twice, if the day was computed under a new id before the retry.

## The promise

Promise 19m says "A user's nights keep their order, and a retry is refused if a later night has overtaken it". Statements on one table take effect in the order of submission (19c).

## The cause

`refuseOutOfOrder` in `internal/serve/service/deferred.go` lets every late `INSERT` pass, since it neither reads nor replaces its table.
But it commutes only with other inserts, and not with a later statement that takes rows away. M2220 is a related mistake, for statements that wait.

## The proposed fix

Refuse the retry of an `INSERT` too, if a later statement has replaced a partition to which it would add rows. That includes a `DELETE` or a `TRUNCATE` that found no rows.

## The fix

It has the cause and the fix of [M2220](M2220.md).

## What it cost

The retry of an insert also fails after a later `DELETE`, `UPDATE` or `MERGE` on its table, even one that found no rows. The first version passed over such a statement, and left the script's bug. [M2400](M2400.md) has since narrowed this to the partitions that its filter may pass.

## The test

`check/bugs/M2229_retried_insert_lands_after_a_later_nights_truncate.py`, which shows the bug without the fix.
