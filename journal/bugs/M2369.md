# M2369: Jobs on an attached table wait while its store refuses the site's lead, though other nodes could list it

Kind: crash or hang
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under R28.
The store answers one of two nodes with `RequestTimeTooSkewed`. If that is the lead, it asks again and again, and the job waits. [M1380](M1380.md) moves the reading of files to another node, but only the lead lists.

## The fix

A lead that cannot see a location hands the whole listing to another node (`attach/deputy.go`). That also covers `braid attach`, the logs of Iceberg and Delta tables, and a share that the lead lacks.
Any node could be the lead, so its listing is as good. The exception is an empty folder, which may be a missing mount, and does not overrule what the lead saw.

## What it cost

Each listing still tries the lead first. While a store is down for all, up to three nodes ask it for each listing, where one did.

## The test

`check/bugs/M2369_store_that_refuses_the_lead_holds_jobs.py`, which failed without the fix. By hand, each of three nodes was refused every request in turn, and `braid attach` and jobs on Parquet files were right.
