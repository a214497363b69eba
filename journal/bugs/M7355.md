# M7355: Over Flight SQL, a batch with no rows runs the statement again with the last batch's values.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Wrong answer. Plain use, but rare. "A statement runs once, when it is sent" (docs/clients.md).

One ADBC cursor executes `INSERT INTO parcels VALUES (?)` for three Arrow batches, which have the id 1, no rows, and the id 2. Each call succeeds, and the table has 1, 1 and 2. With a new cursor for each batch it has 1 and 2.

## The cause

`DoPutPreparedStatementQuery` in `internal/serve/flight/prepared.go` sets the handle's values for each row that arrives. If none does, it gives the handle back with the values that it had, and the driver then runs it.

## The fix

The cause was another: for an empty batch ADBC sends no values at all, and runs its last handle. So each set of values now has a request id in its handle, and a write whose id has been used is refused.

## What it cost

One more round of the ledger for each such write. An empty batch gets an error.

## The test

`check/bugs/M7355_flight_runs_the_last_values_again_for_an_empty_batch.py`. Also `parameters` in Flight's `testdata/with_adbc.py`.
