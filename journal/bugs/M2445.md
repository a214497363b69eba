# M2445: The retry of a night adds its rows to a table that a later night has dropped and created again

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fix for M2400 found it.

## How it showed

Each night runs `DROP TABLE IF EXISTS t` and `CREATE TABLE t AS ...`, and then submits a folder that inserts into `t`. One night fails on a bad row, and the next succeeds. The folder of the first night is repeated with `--retry`, and the table then has the rows of both nights. It showed in every run, with no fault. With `CREATE OR REPLACE` the table keeps only the second night, which is the control. Building a new table, dropping the old one and renaming the new one lets the retry in too.

## The promise

Promise 19m says that a retry is refused if a later night has overtaken it. Statements on one table take effect in the order of submission (19c).

## The cause

A statement of a folder is bound again at its retry. `begin`, in `internal/ledger/segment_publish.go`, sets `Order.Forgotten` only if the creator said `OR REPLACE`.

## The fix

The write that binds a folder's statement, after a wait or a retry, refuses it if a later statement made its table by replacing another, or after the name or its schema was dropped (`refuseLaterTable` in `ledger/deferred.go`). A rename counts as a drop of one name and the making of another.

This goes by the records of the name, and not by what an earlier attempt was bound to, since a statement may fail before it has ever been bound. An insert that failed because its table did not exist yet can still be retried.

## What it cost

A retry is also refused if the table was dropped and made again in order to mend it, as it already was after `CREATE OR REPLACE`. The error advises running the statement with `braid sql`.

## The test

`TestARetriedInsertStaysOutOfATableThatWasMadeAgain` in `internal/ledger`. The script of M2445 in `check/bugs`, which shows the bug without the fix.
