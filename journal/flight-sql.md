# Arrow Flight SQL

## The problem

Six million rows took 13 to 30 s to reach a data frame through the Postgres protocol, against 2 s by `braid get`. Sums arrived as text, and nested values as JSON.

## The design

- **The ticket is the SQL, and the query runs in `DoGet`.** The review proposed an endpoint for each part, with a lease, since nobody says when the last has been read. With one endpoint the
  call's own life is the lease: its end cancels the job and drops the output. The node keeps no state. The cost is that one node converts the whole result. Only this design was built.
- **DuckDB makes the batches,** in the kernel's child, so each type is the one that DuckDB's own clients get, and the test compares with those. The review proposed a converter from lanes, which
  would have needed a case for each type. The Go bindings hide the two C calls behind a build tag, so `duck/arrow.go` declares them.
- **Chunks are joined into batches of about 1 MB,** and halved above 3 MB, since gRPC's clients bound a message. Arrow's Go library cannot join unions, as the test showed, so those go chunk by chunk.
- **A partial result is refused without the header,** because Polars drops a schema's metadata, and a warning there would go unseen.

The times are with those of [reads with no job](direct-reads.md#measured).
Those are at 200 ms, where `get` waits for the links. At three sites 20 ms apart (`reads.py --rtt 20 --sites 3`, the same crowded cores), `get` took 1.07, 1.35 and 1.05 s, and Polars
3.54, 3.75 and 2.92 s. That is about three times, and misses the target of 1.5. It was not profiled. `get` decodes nothing, while here the node and the client shared three cores.
The first thing to try is to send the child's batches as they are, since the node now decodes and encodes each once more.

## Prepared statements and metadata

JDBC's driver prepares every statement, so it could run none. A handle is now the SQL and its values, and binding gives a new handle, so a node still keeps nothing. The columns come from the Postgres catalog's description.
That costs each ADBC query one more read at the ledger's leader, since ADBC prepares whenever it can. Keeping statements on the node was not tried.

The real drivers showed four things that a client of our own would not have:

- The budget read only a request's first message, so every parameter was lost. An update would have changed no row, and succeeded. `DoPut` now has a route of its own, of 4 MiB, which refuses compressed batches.
- JDBC's driver writes milliseconds into a timestamp of any unit, so 2027 became 1970 in silence. Parameters are now described in milliseconds.
- It takes a `BigDecimal` only of the described scale, and DuckDB does not tell a parameter's. Nine places are stated.
- It throws for any property that `GetSqlInfo` lacks, so the test calls every method of `DatabaseMetaData` that has no argument.

Marking a prepared statement as an update brought [M2233](bugs/M2233.md) back, and its reproduction showed that: ADBC then sends it as an update, which has no place for warnings. So none is marked.
