# The client: repeat everything, and aim what is repeated

**Problem.** Nodes die or pause in every run, and a client cannot tell a lost request from a lost answer.

Figures are single runs of `go test ./cmd/braid -run '^$' -bench . -benchtime 1x` at e6a22d4: three sites of three nodes,
10 Mbps and 200 ms apart. The machine had 32 cores and a load of about 100 from other work, so times are pessimistic.

## Noticing a stall

A paused node's kernel still accepts connections and bytes. A time limit on each call cannot tell that from a job that takes
hours, or from a submission in a queue. So the client speaks only HTTP/2, and pings: 1 s of silence, 2 s for the answer. The
slowest of twelve clients had its answer from another node 0.8 s after a kill, and 3.3 s after a pause.

## Repeating safely

The first draft took "every call is idempotent" to be enough. It is not: a paused node may act on its copy of a request long
after the client has moved on. A late cancel would end the retry that followed it, and a late drop would remove the rows that
were loaded again. So a cancel or retry names its attempt, and a drop names its job or its table's version. Each costs the
client one read first. The drop was missed until a later reading, and the attempt was at first checked outside the swap,
which a chaos run found.

A seal, a declaration and a change of user are not aimed. A late copy could repeat one after its undoing, if a node wakes
and writes before it sees that its caller has gone. That has not been seen.

## Submitting and waiting

A submission plans against the nearest voter, and its one write proves that those tables were current. It took 0.33 s, and
the job ended 0.96 s later. 2,000 different queries sent at once to one site were all accepted in 89 s, and finished 5 s after
that. Planning is the likely limit: 43 ms a query, three at a time, of which 35 ms opens two clean DuckDB instances. Reusing an
instance would save most of that. It was not done, since a clean one is what keeps one user's query from changing the next's.

Polling was never built: 200 clients asking once a second would each need the leader. The end comes from a watch on the
nearest voter. Progress must come from the driver, so a node asks other sites for it twice a second in all, and many displays
move more slowly.

| 200 waiting jobs, watched from a site that does not drive them | bytes a second, all six links |
|---|---|
| no client | 10,478 |
| 200 clients, no display | 11,369 |
| 200 clients with live progress | 12,208 |

Those jobs had no stages yet. A running job's progress is larger, by a line for each site and stage.

## Tokens

Signed tokens need no list, but revoking one does. So each node follows the ledger's list of hashes, and a request costs one
SHA-256. An unknown token may only be newer than the list, so it costs a read from the leader, but at most one a second for each
node: strangers cannot load the links.
