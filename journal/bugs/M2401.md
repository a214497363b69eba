# M2401: A failed night can no longer be retried once the next night has written its own, separate partitions

Kind: other promise
Status: fixed

## Who found it

The tester of the fix for M2220 and M2229 found it. That fix caused it: the script passes on a build from before 25b5e12e.

## How it showed

Each night writes only its own day. One night fails on a bad row, the next succeeds, and the first is repeated with `--retry`.
It does all its work, and then fails with "a statement that was submitted later has written to table ..., and this one may undo that". It takes no fault, and showed in every run, in two ordinary cases:

- The table is partitioned by `(day, hour)`, and each night is one `INSERT OVERWRITE ... PARTITION (day, hour)` of 24 hours. With 12 hours the retry succeeds, which is the control.
- Each night is `DELETE FROM t WHERE day = $day` and then an `INSERT` of that day. The failed night's `DELETE` has finished, so its day stays empty until someone submits it under a new id.

No retry by a scheduler can succeed. By reading, the first case also fails an overwrite outside a folder that has only waited for a late site, while another day was written.

## The promise

docs/sql.md says that a write "fails if it would replace the rows of a statement that was submitted later", as does "a retried insert into a partition that a later statement has replaced or changed rows of". Neither is so here.
Promise 19h likewise fails a statement only for a partition that it reads or replaces. The journal names both costs, but the manual does not, and 20 hourly partitions reach the bound that the journal puts at about thirty.

## The cause

In `internal/ledger/segment_order.go`, `abridged` turns a list of over 450 bytes into `everywhere`. And `Order.Rewritten` is one number for the whole table, whatever partitions the statement's filter allows.

## The proposed fix

Abridge by steps: cut the last column off each name until the list fits, so that 24 hours become `day=2027-01-02`. Selectors already cover the partitions below them.
For a `DELETE`, `UPDATE` or `MERGE` whose filter fixes the leading partition columns, note that selector in a write set, even if it found no rows. Raise `Order.Rewritten` only for the others.

## The fix

A list of partitions that is too long loses its last column until it fits. A later `DELETE` is judged by its filters, as [M2400](M2400.md) says.

## What it cost

Nothing more.

## The test

`check/bugs/M2401_retry_of_a_night_is_refused_for_another_days_write.py`, which shows the bug without the fix. `TestAnAbridgedWriteStillMeetsAnOverwriteByAnotherColumn` in `internal/ledger` guards the shortened names.
