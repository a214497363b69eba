# M1980: Restricted values leave their region through two waiting jobs

Kind: security
Status: fixed

## How it showed, and its cause

One job waited for a seal and read a SQL table, and a second job read the first. Meanwhile an `INSERT` put emails into a column that had been free. `braid get` then gave the second job's emails at a site outside.
The first job's pin noticed the change, and forgot its columns' lineage. The second job's pin compared its inputs' lineage only if they were deferred, and so kept the record that called the column free.

## The fix

A pin compares the lineage of every input that was unfinished when the job was planned. The digest also has the input's tables, since a program has no lineage by column.
All columns of such a job are then restricted, as its input's are.

## The test

`TestAPinForgetsTheColumnsLineageIfAnInputsOwnPinHasChangedIt` is in `internal/ledger`. It fails without the fix.
