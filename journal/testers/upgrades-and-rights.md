# The operator's tools at 0e9a68e2: upgrades, residency and grants

All clusters were real processes on loopback, with one to four sites. No link was cut or slowed.

## Finds

| Id | Kind | What happens |
|---|---|---|
| M2240 | wrong answer | A copy of an attached file counts twice if its original has changed since the last listing. It needs no upgrade |
| M2245 | wrong answer | An older release's `braid get` downloads a SQL table's deleted rows. It has the cause of X3 |
| M2241 | wrong answer | After an upgrade from 99beb76, a job does not wait for a `_SUCCESS` that went before the first listing |
| M2246 | wrong answer | A repeated `CREATE TABLE` in `braid sql` does not warn of changed input. It has the cause of P6 |
| M2244 | other promise | A waiting write to a partitioned table fails, and so do its retries, if its restricted input gains a column |
| M2242 | other promise | After an upgrade from 99beb76, a repeated request on unchanged attached files fails, and its name loses its output |
| M2243 | other promise | A loaded table with a dot in its name takes no residency rule |
| M2247 | other promise | `braid backup` ignores `--patience` without a quorum |

The scripts of M2241, M2242 and M2245 need an old release. They take it from `$BRAID_99BEB76` or `$BRAID_571EFA79`, or else build it from the checkout's history.
With that build and a warm Go cache, M2245 took 59 s on three cores. A cold cache may take over two minutes, so CI should build each release once. The other two were played only with the variable.

## Upgrades: what held

Each scenario has commands before a restart and after it. It was played on 571efa79 alone, on today's release alone, and across an upgrade from each old release, and the answers and exit codes were compared.
Most of those that differed for 99beb76 were also played on that release alone. From 571efa79, every difference is one that the changelog or the manual gives.

- 72 scenarios loaded or attached 18 kinds of file whose types have changed, offered grown copies in six formats, and deleted, shrank, renamed and rewrote attached files.
- 63 scenarios had outputs of 22 types, writes to old SQL tables, running totals, folders, views, macros, repeated requests, waiting statements, partial and outdated outputs, dropped columns, retention, failed loads, held attachments and every parsing flag.
  A backup of 571efa79 that today's release restored gave the same results as the upgrade in place.
- These held from both releases: one site, two sites, a restart of one node at a time with loads between, `restore --own-copy` on a folder that had not been upgraded, the healing of five old loads, the resuming of an old interrupted load of 3 million rows,
  a running job, a waiting program, and attached Delta and Iceberg tables.
- Four nodes of 99beb76 were killed 25 times each as they first started (seed 2240). 18 of those kills left the label in mid-migration. No row was lost.
- A site that 99beb76 had drained was removed after the upgrade. Too old a restore by 571efa79 was undone after the upgrade.
- No flag of 571efa79 has gone, and no metric that its documents name. In 40 commands, `--json` has lost no field and changed no type.
- Six runs broke in their set-up, since the harness loaded one file name twice. The three scenarios were played again, each on one release. 99beb76 keeps no `ledger.before-restore`, so that one cannot be played on it.

## Residency and grants: what held

- 163 queries with restricted keys of nine kinds gave DuckDB's answers. They had NaNs, signed zeros, equal intervals, collations, lists and structs, in joins, windows, sorts and set operations.
- An outside site's answers and disks were searched for marked values after queries, writes, failed jobs, folders, bad loads, odd column names, attached folders and a Delta table. Only the bounds from before a late rule were there, as documented.
- A restricted struct that gained a field under a waiting job leaked nothing.
- A late rule moved 14 outputs and segments into the region. Compactions kept a rule, a release and an administrator's grant. Drains were refused and allowed as documented, and nothing left the region after a forced removal.
- A revoked user got no rows from about 45 statements and commands. Tables, views and outputs of both old releases obeyed a later rule and a later `REVOKE`, also through renames and writes.

## Leads that were tried

| Lead | Result |
|---|---|
| A drop of 6,000 partitions | It held |
| An older loader against today's nodes (X3) | Neither old release is refused. One failed load of each, with a bad row, did hold jobs |
| A binary that is replaced in place (V2), as docs/upgrading.md has it done before the nodes stop | Jobs went on. A killed ledger member came back under 571efa79. Under 99beb76 it stayed a `lost-voter` until the upgrade. Each was tried once |
| P6 for `CREATE TABLE`, and the patience of `backup` | They are M2246 and M2247 |

These refuse more than the documents say, and have no script:

- `RENAME` ends an administrator's grant despite sources, though no row has changed.
- Every column of an output from before the upgrade is restricted if one column of its source is.
- A free column is restricted if it is selected beside `restricted_struct.*`.
- A SQL table stays restricted after `TRUNCATE`.

## Not tried

- Any of this over cut or slow links, or with faults under a late rule or a `REVOKE`.
- A migration on a full disk, or through a power cut. A restore of a backup of 99beb76.
- Attached stores across an upgrade, the old dbt adapter, and grants or residency through Postgres, Flight SQL and the dashboard.
- The other leads of X and Z: U6, U9 to U11, T5, S3, 65,000 hard links, two removals at once, and a node that is made private later.

## The list of promises

The new list keeps the project's numbers up to 48. It adds 50 to 107, which 571efa79 already promised, under the numbers that the testers' finds cite. Six of those are reworded for today's documents: 52, 54, 56, 61, 65 and 70.
Promises 108 to 151 are new.
