# M362: The folder of a Spark stream is read without its log, so a crashed batch counts twice

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients and connectors found it. A folder that was made by hand in the layout of Structured Streaming's file sink counted 400 rows for 300. Only `_spark_metadata/` says which files were committed, and it was passed over as a hidden name. Spark itself was not run.

## The fix

That folder marks a table whose log braid cannot read, as `.hoodie/` does (`origin/tables.go`).

## What it cost

A stream's folder is refused even if no batch has crashed, and jobs fail on one that is already attached. Each listing of a store takes one more request for each prefix above the location.

## The test

`TestFilesOfATableWithALogAreRefused` in `internal/run/load`, which failed without the fix. The tester's script then passed. `TestAttachedFilesAreReadAsStrictlyAsLoadedOnes` in `internal/run/attach` covers attached folders and stores.

## Attempts to break it

An independent tester named a hand-made stream's folder, its parent, a folder and a file within it, and a link to it. Each load and attachment was refused, a job failed once the log appeared in an attached folder, and a folder beside it still loaded. Hand-made folders with the `_started_` and `_committed_` markers of Databricks were still read with their uncommitted files (M512).
