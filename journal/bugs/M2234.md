# M2234: Flight SQL fails on a large result that has a list of unions

Kind: other promise
Status: fixed

## Who found it

The tester of the clients found it.

## How it showed

A column is a list of `UNION` values with long texts. The query fails with "arrow/ipc: unknown error while writing: runtime error: slice bounds out of range". It showed every time.
The node survives. Short texts are right, as are a plain union and one in a struct or a fixed array.

## The promise

Flight SQL gives DuckDB's Arrow types (promise 39e).

## The cause

`arrowWriter.write` in `internal/kernel/export_arrow.go` halves a batch of over 3 MiB with `NewSlice`. By the error, Arrow's Go library cannot write such a slice.

## The fix

Arrow's library reads a slice's type codes on to a multiple of 64 bytes, and so past the end of their buffer. Braid now copies each union's codes to a buffer with that much room behind them.

## What it cost

A copy of one byte for each union value.

## The test

`check/bugs/M2234_flight_fails_on_a_large_list_of_unions.py` plays it on real processes.
