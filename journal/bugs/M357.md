# M357: A misspelt field in a JSON request drops the whole table

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester of the clients found it. An administrator's hand-written `Drop` with `partitions` in place of `partition` succeeded, and took the whole table. Unknown fields were discarded, and a drop without a selection means everything.

## The fix

Every procedure refuses a JSON request with a field that it does not know (`service/codec.go`).

## What it cost

A script that sends fields which braid does not have is refused.

## The test

`TestARequestInJSONWithAnUnknownFieldIsRefused` in `internal/service`, which failed without the fix. The tester's script then passed.
