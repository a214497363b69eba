# R1: `braid get` to an unknown scheme writes a local folder

Kind: lost data
Status: fixed

## How it showed, and its cause

A review of 571efa79 found it. It is [M1060](M1060.md), which has the cause, the fix and its cost.

## The test

The review's script was played again on real processes, with a mock store on loopback. `s3a://` now goes to the store, `hdfs://` is refused, and no local folder is made.
Its cases for `gs://` and `abfss://` were left out, since braid now writes to those clouds. `cmd/braid/testdata/jobs.txtar` keeps the refusals.
