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

`TestARequestInJSONWithAnUnknownOrEmptyFieldIsRefused` in `internal/serve/service`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester sent a real node the misspelt drop under seven content types, and with a wrong case, a list, a doubled field and a stray brace. None dropped anything.
But a selection that is empty or null still drops the whole table, though the command line refuses that slip (M483).
