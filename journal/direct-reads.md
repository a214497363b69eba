# Reads with no job

## The problem

Every query was a job. A review found that `FROM finished LIMIT 10` took 3.2 s at seven sites 200 ms apart. `SELECT *` of 50 million rows through psql took 51 s and 688 MB of
the links, against 14 s and 123 MB for `braid get`, since the job made a second output with two copies before it sent a row.

## The design

1. `PlanRead` says whether the query is a selection of one finished output. The planner decides that on its bound tree, so views and macros count. It then plans the query without
   its `LIMIT`, and the ordinary stage is what runs. So the planner's checks and its ways round DuckDB's bugs apply, and there is no second translation of SQL.
2. `SelectPart` runs that stage's map and reduce on one part, at a site that holds it, and sends a Parquet file. `SELECT *` takes the stored parts by `ReadPart`.
3. `client.Stream` gives those files in order, and a job's parts likewise. `braid sql`, pgwire and Flight SQL differ only in how they convert a file.
4. The client asks twice: on the nearest voter's word, and then at the leader. It fetches meanwhile, and throws that away if the answers differ. The second call is one linearizable
   read, whose revision is then a floor for local reads (`ledger.CaughtUp`).

## Measured

`bench/reads.py --seed 480113`: seven sites of one node, 200 ms apart at 1,000 Mbit/s, and a table of six million rows. All nodes and clients shared three cores, on which
the test suite was running too. The old binary is the day's first, and had one turn; the new one had three. They ran one after the other, not in turns.

| | Old | New, by turn |
|---|---|---|
| Ten rows by `braid sql`, median of the sites | 3.61 s | 0.60, 0.52, 0.51 s |
| Ten rows by psql | 3.69 s | 0.56, 0.47, 0.47 s |
| All rows by `braid get` | 3.9 s, 58 MB | 3.9, 3.5, 2.3 s; 73 MB |
| All rows by psql | 17.7 s, 184 MB | 6.5, 6.1, 6.6 s; 73 MB |
| All rows into Polars | 21.0 s, 165 MB (Postgres) | 4.6, 3.8, 4.3 s; 73 MB (Flight SQL) |

The bytes of `get` differ between clusters, presumably by how many parts lie at the reader's site. The least time for ten rows is 0.4 s: a linearizable read at a follower takes
two round trips, one to the leader and one from there to a majority. At one site, which we take for the leader's, they took 0.31 to 0.39 s once warm.

The first version was slower (other seeds, the same load). One commit made three changes, each to another figure:

| Change | Before | After |
|---|---|---|
| pgwire checks a session's first query after the read, and not beside it, where one linearizable read queued behind the other | 0.90 s | 0.51 to 0.52 s |
| `braid sql` starts its kernel's process while it waits | 0.60 to 0.63 s | 0.54 to 0.57 s |
| Twelve small parts are fetched at once from the start; Polars over `get` | 1.5 to 1.8 | 1.05 to 1.17 |

## Options that were weighed and not built

- **Fetch whole parts and filter at the client's node.** It needs no new call between nodes. But `WHERE id = 5` would send the whole table over the links, where the job sent a row.
- **Resolve the name by linearizable reads alone.** Each level of views, the table and the job would take a round trip.
- **Pin the output for the reader.** That is a write to the ledger, and another to end it, which is most of what a small job costs. Without it a cursor that outlasts its table gets an
  error. A replaced table's files stayed for a minute in the test. `braid sql` prints nothing until it has every part, so it runs a job in that case.
- **Filter a table of any size.** Twelve parts are searched at once, by a few leads. A job has every slot. The bound of 96 parts is eight round trips, about a job's; it is reckoned, not measured.

## Wrong guesses

- I took a linearizable read for one round trip.
- I took a projection to keep the count of rows. `unnest` is a projection in the planner's tree, and with a `LIMIT` that is divided among parts by their counts it would have lost rows.
  A test found it before it landed. It is a job, and the client also checks each unfiltered part's count.

## Limits of the design

- The sums of output and time over all parts are kept by the client, which is the node itself for Postgres and Flight SQL. A program that calls `SelectPart` itself is held only part by part.
- A read is not in `braid jobs`. Each node has four slots for reads, shared equally between users, with 512 MB each. A query whose first part is cheap and whose later part needs more memory fails, and says to add `ORDER BY`.
