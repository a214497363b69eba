# M2242: After an upgrade from 99beb76, a repeated request on an unchanged attached table fails, and its name loses its output

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools, who played the same commands with and without an upgrade between them.

## How it showed

Under 99beb76, a named job with a request id reads an attached folder. The cluster is upgraded, and nobody touches the files. A scheduler repeats the request.
It exits with 1, and says that the job "read rows of scans that have been dropped or changed since". That counts as a failed job of the name, so `braid get NAME` and queries on the name fail from then on.
The output can still be fetched by its id, and a new request id computes it again. It showed in every try. After an upgrade from 571efa79 the repeat only warns.

The same cause has another effect. Every attached file is read again under today's rules, so a table with `INT96` or UTC times in a `TIMESTAMP` column fails all its jobs at once, before any new file comes.

## The promise

Promise 16 and docs/scheduling.md say that a repeat finds its job if nothing has changed, and promise 40e that whatever 99beb76 has stored opens whole. The changelog says only that such a repeat "may warn wrongly".

## The cause

This is by reading. An attached file's id is a hash of its path and its version (`sourceID` in run/attach/compare.go). In a folder, the version now includes the inode, which 99beb76 left out.
So `compare` finds that every old file has gone and that every listed file is new, and records their partitions as changed.

## The fix

A listed file keeps its version without the inode if the last listing has it by that (`run/attach/upgrade.go`). 571efa79 had this rule, and it had since been removed.
The repeat now finds its job. It still warns, wrongly, that the table has changed, as it does after an upgrade from 571efa79.

## What it cost

Until it changes, such a file is told from another only by its path, size and ctime, as it was under 99beb76.

## The test

`TestAFileThatWasRecordedWithoutItsInodeIsNotTakenForChanged` in `internal/run/attach` has a record of the old shape. The tester's script needs the old release, so it is not in `check/bugs`.
