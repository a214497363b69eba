# M1984: A conflict names a partition that came from a revoked table

Kind: security
Status: fixed

## How it showed, and its cause

While a user's `INSERT` read her own table, an administrator inserted a closed table's rows into it. Her statement failed with the new partition's name, which is a value of the closed table.
A job's sources were last traced at its pin.

## The fix

A job gains the sources of whatever its error may tell of. A statement that loses a race gains its table's, in the write that fails it.

## The test

`TestAStatementThatLosesARaceGainsTheSourcesOfThePartitionThatItNames` is in `internal/ledger`. It fails without the fix.
