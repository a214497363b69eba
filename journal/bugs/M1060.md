# M1060: `braid get JOB gs://bucket/x` says "saved", and writes a local folder

Kind: lost data
Status: fixed

## How it showed, and its cause

A review against other systems' habits found it. Only `s3://` was known, so `gs://`, `s3a://`, `abfss://` and `hdfs://` were relative paths. `get` exited with 0, and left a folder named `gs:`. In a container the export was lost.

## The fix

`s3a://` and `s3n://` mean `s3://` wherever that is taken (`origin/schemes.go`). Any other argument or flag that is a path, and begins with a scheme and a slash, is refused by that scheme's name with exit code 2 (`cmd/braid/schemes.go`).
One slash is enough, for `dbfs:/logs`. `load` refuses it as it does `s3://`, so its local files still hold jobs.

## What it cost

A local path such as `a:/b` must be written `./a:/b`. The Go client was left out, which is [M1221](M1221.md).

## The test

`cmd/braid/testdata/jobs.txtar`, and `TestGetWritesToAStore` in `internal/run/attach`.
