# M1983: An administrator's grant of an unfinished job opens other rows

Kind: security
Status: fixed

## How it showed, and its cause

An administrator granted a folder's job that counted rows, while it waited. Its owner cancelled it and repeated the folder with SQL that copied a closed table. The grantee could read the copy.
The grant had opened the job, which keeps its identity through a correction.

## The fix

A grant opens a named job's rows only if that job has finished. Otherwise it grants just the name.

## The test

`corrections.txtar` is in `service/rights`. It fails without the fix.
