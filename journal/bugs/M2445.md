# M2445: The retry of a night adds its rows to a table that a later night has dropped and created again

Kind: wrong answer
Status: open

## Who found it

The tester of the fix for M2400 found it.

## How it showed

Each night runs `DROP TABLE IF EXISTS t` and `CREATE TABLE t AS ...`, and then submits a folder that inserts into `t`. One night fails on a bad row, and the next succeeds. The folder of the first night is repeated with `--retry`, and the table then has the rows of both nights. It showed in every run, with no fault. With `CREATE OR REPLACE` the table keeps only the second night, which is the control. Building a new table, dropping the old one and renaming the new one lets the retry in too.

## The promise

Promise 19m says that a retry is refused if a later night has overtaken it. Statements on one table take effect in the order of submission (19c).

## The cause

A statement of a folder is bound again at its retry. `begin`, in `internal/ledger/segment_publish.go`, sets `Order.Forgotten` only if the creator said `OR REPLACE`.

## The proposed fix

Refuse a reopened write if an earlier attempt was bound to another table of that name, and the present one was created or renamed by a later statement. That still allows the retry of an insert which failed because its table did not exist yet.
