# Lineage and grants

## The problem

A model that tried braid as a new user read Hamburg's IBANs with an intern's token for Osaka. It then downloaded a staged customer table with the token that the
docs had it make for Prometheus. A review of the code added why a check in the planner would not do: a job knew only the names in its own query, so one
`CREATE TABLE AS` would launder a table, and eleven procedures showed SQL, errors, keys or bounds to any reader.

## The record

Each job's record has all its sources, copied from its inputs' records at submission (`ledger/lineage.go`). The options below were weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| Follow `Inputs` when someone reads | A table outlives the records of the jobs that went into it. This is kept only for old records, where a missing job means "any table" |
| A flat set of loaded tables | It cannot express an administrator's grant of a copy. The grantee's own `SELECT count(*)` over that copy has the closed table in its set |
| For each source, the names on every path to it | A join of two granted copies of one table has no such name, and would be refused |
| The whole tree of versions | It grows each night for a job that reads its own output |
| A graph with each name once | Built. Two versions of one name merge into "no version", which can only refuse more. A test compares it with the tree over 2,000 random histories |

The name of an input comes from the ledger and not from the query, since a submission may call any job's output by any name.
The columns' lineage is worked out at submission, but a waiting job may pin a table that has gained columns, which `COLUMNS(*)` then reads. So such a pin forgets the columns' lineage.

## Names, not identities

In Postgres a grant goes with the table's identity, and a new table starts closed. Here a new table starts open, so that nothing changes until someone revokes. With identities,
`DROP` and `CREATE`, or dbt's swap of a fresh table, would open a closed table. So a grant belongs to the name, as its ownership does already. That also keeps a dropped source's copies closed.
The price is that granting a reused name opens the old table's copies.

A rename intersects the two names' grants. It also leaves a record, whose revision says which copies came before it. Without the revision, a nightly swap of `t` to `t_old` would tie
every later copy of `t` to the grant of `t_old`. Refusing to rename closed tables was weighed first, but a table can be closed after its rename.

## What an administrator's grant opens

The first idea was the name, for good. But then the table's owner can replace a harmless rollup with the raw rows, and older versions can be read by their ids. Binding it to the same
sources does not stop the first. Binding it to the SQL fails for a nightly parameter. So it opens one version. That costs a `GRANT` after each run, which dbt sends anyway.

It does not open the job's details. The keys of a rollup's inner stage are values of the closed table.

Nor does it open a table's files. A file keeps the rows of a partition that was deleted, and the client names the mask. So such a reader must name exactly the present version's mask.

## Where the checks are

`service/procedures.go` gives each procedure a guard on its request or its answers. The list is compared with the protocol's when a node starts. A procedure may say that it shows
no data only if its answer's type cannot hold any. Six name a check inside their handler, which only tests can verify. The one with marked values asks every procedure
about every name and id, first with the right, to show that it can find the mark, and then without.

A redacted job is built from a list of the fields that stay, so a new field is withheld by default.

A submission does not guard the grants in its write. That would let any user turn back others' submissions by sending `GRANT` in a loop, and it would protect nothing: a job that
slips through a stale voter can be read only once that voter has its end, and so has the `REVOKE` too.

The review proposed warrants, as users have. They were left out. An absent record means "open", so a stolen node would delete one rather than forge one, and it can fetch any file anyway.

## The cost

A check is one call to the nearest voter, which reads no record unless a grant has changed (`TestReadingGrantsAgainCostsOneLocalCallAndNoRecords`). Only for a user to whom some name is closed does it also read the
jobs that it is about, and only a refusal asks the leader. Its time was not measured. The Postgres catalog is filled again whenever users with different rights take turns at one node.

## Found on the way

- `braid revert` listed the SQL of every job that had read the rows, to a user with only the role load.
- A loader could attach a closed table's location under another name, and nodes would read it with their own keys. Comparing locations misses an Iceberg table's data files, so
  such a user now attaches nothing else.
- `has_table_privilege` said true for every user and name, and `relacl` said that all may read.
- `EXPLAIN INSERT` gave a closed table's columns, since an INSERT does not read its table. The test with marked values had only asked with queries.
- A folder's job that was not yet bound counted as reading every table, even for its own user, who then could not see why it had failed or retry it.
- Revoking the staging table of a dbt snapshot would close the snapshot to its grantees, since it is one of its sources. It reads the snapshot, and so needs no grant of its own.
- Slices need no check. A job reads one only if its own plan has that recipe, for a table that it may read, and no procedure takes a slice's id.

## An independent try

A model that had not written the code tried to read revoked tables on four sites, by the command line, psql, Flight SQL and the dashboard. It found five leaks, [M1981](bugs/M1981.md) to [M1985](bugs/M1985.md).
Four had one cause: what a job reads, or its error tells of, can change after its sources were recorded. None let a user read rows of a closed table without another user's act.
Queries, `DESCRIBE`, `EXPLAIN`, catalogs and `braid cost` held. A monitor found no marked value in the doctor, the metrics or 127 of the dashboard's answers.
