# M2234: Flight SQL fails on a large result that has a list of unions

Kind: other promise
Status: open

## Who found it

The tester of the clients found it.

## How it showed

A column is a list of `UNION` values with long texts. The query fails with "arrow/ipc: unknown error while writing: runtime error: slice bounds out of range". It showed every time.
The node survives. Short texts are right, as are a plain union and one in a struct or a fixed array.

## The promise

Flight SQL gives DuckDB's Arrow types (promise 39e).

## The cause

`arrowWriter.write` in `internal/kernel/export_arrow.go` halves a batch of over 3 MiB with `NewSlice`. By the error, Arrow's Go library cannot write such a slice.

## The proposed fix

Do not halve a batch that has a union inside a list or a map, or have DuckDB give smaller chunks for it.
