# M656: An S3 object that is cut in transit is converted as whole

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it, at c0ecb245. The answer to a GET had no Content-Length, as from a proxy that streams, and ended half way, once. Braid trusted the end of the body and kept the rows under the object's ETag, so every later job gave 49,910 for a sum of 100,000.

## The fix

If an answer does not say its length, the bytes that came are compared with the size that the store lists for that ETag. A short one is an ordinary failure to read, and is tried again. That is done in the one function that reads objects, so it covers the logs of Delta and Iceberg tables and Databricks' markers too. A plain file's copy is also compared with the size that was listed, whatever the answer says.

## What it cost

One more request for each object whose answer has no Content-Length.

## The test

`TestAnObjectThatIsCutInTransitIsNotTakenForWhole` in `internal/source/origin`, which failed before the fix, for a listed file and for a log. So did `TestAFileThatComesShorterThanItWasListedIsFetchedAgain` in `internal/run/attach`. The tester's script was run again, and was right.

## Attempts to break it

An independent tester served CSV files and a Delta table with no Content-Length to a real node, from a stand-in for a store. Whole objects were read, and two jobs were right although a log and each Parquet file were cut once.
