# Analysts' tools

These choices were argued from reading code, not raced.

## A job that reads a job

The client could wait for one job and then submit the next, but then the night stops with the client. The output could be
loaded into a table, but that copies it. Instead the reader's pin names the manifest, and the parts are its splits. Nothing
below the ledger knows the difference.

A part lies at two sites and must be read at exactly one. Taking its first site would make a reader wait for a site whose loss
the output is promised to survive. Taking whichever is up would let two leads disagree, and count it twice or not at all. So
the pin lists the sites that were dark, and each part goes to its first other site. It names the manifest by hash, because a
repair adds sites to it.

A name is bound to a job's id at submission. If it meant "the latest output", a reader would quietly use yesterday's whenever
tonight's job was late or had failed.

## Postgres

The port and the use of the API still hold. [Postgres clients](postgres.md) supersedes the stock answers, the figures, and columns being known only after binding.

`psql-wire` has the whole server loop, and was the first choice. Reading v0.20.0 changed that. It wants a statement's columns
before its values are bound, and braid knows them only after. And it recurses once for each GSS request from a caller who has
not logged in. pgx's `pgproto3` only frames messages, and the loop on top of it is some 300 lines.

It shares the node's port, told apart by the first byte, so there is nothing more to configure or firewall. It calls the
public API with the user's token rather than the handlers, so it has no rules of access of its own.

DuckDB has a `pg_catalog`, but showing it to users would also show settings that a job may not read. So ten questions that
psql and SQLAlchemy are known to ask get stock answers, and `information_schema` is two small tables behind the planner's
ordinary check. Another version of psql may ask differently.

Two million rows of three columns (`-bench Read`, loopback, a load of 120 on 32 cores): the job 3.0 s, `get` as Parquet 0.2 s,
as CSV 1.0 s; the job and all its rows through psql 6.1 s.

## The prompt

The first used `x/term`, which edits one line at a time. An editor that moves between lines (`go-multiline-ny`) could not be
fetched. Two others were driven by the same keys, through a terminal emulator of 14 rows:

- `reeflective/readline` needed a third of the code. But it asks the terminal for the cursor's place at every key, and by its
  own notes waits for ever if that does not answer. With the question off, a query of several lines at the foot of the screen overwrote the
  last result. It also swallowed tabs. It was not committed.
- **Bubble Tea's text area** drew every step rightly. History and the meaning of Enter are braid's own. It turns a tab into four
  spaces, and drops keys that come in one burst with the Enter before them.
