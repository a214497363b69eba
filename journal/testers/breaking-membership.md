# Trying to break the fixes of membership, old disks, dbt and `date_part`

The build was dea16dbe, on real processes over loopback, without background load. Each find's script showed its bug in both or all three of its runs. Each case that held was run once, unless a count is given.

## Finds

| Id | Kind | Fix | What goes wrong |
|---|---|---|---|
| M2420 | wrong answer | Q22 | A Postgres client's query without a table still loses rows to `extract` |
| M2421 | lost data | M2226, which brought it in | A failed `sync_all_columns` run erases another writer's confirmed row |
| M2422 | other promise | M2226, M2231 | A model is put back with other partitions, and then cannot run |
| M2423 | other promise | X4, which brought it in | The refusal says to forgo "at refused" |
| M2424 | lost data | a sibling of M2226 | A pre-hook's delete stays when the model fails |
| M2425 | lost data | W3 | A stale backup erases a correction made under another name |
| M2426 | lost data | W3 | A stale backup erases compacted inserts that have left the history |

## What held

| Fix | What was tried |
|---|---|
| Z18, X9 | A backup from before one site's removal and another's drain was restored. Jobs failed with the reason, both plain removals were refused, and the remedies gave the right sums. X9's script passed |
| X3 | The real programs of 99beb76, 571efa79 and 0e9a68e2 were refused for `load`, `sql` and `jobs`, and could run `doctor`, `nodes` and `backup`. Each refused load held its job, and the final sums were right |
| X4 | A site had failed loads of two days, of a flat table, of a new table, of a table that it had never loaded, of a dropped table and of an expired day. A plain removal was refused until the five live tables were forgone. After a forced one each warned, and each remedy ended its warning. Loads refused for a seal or a declaration held nothing up |
| X5 | A node that was down at its removal exited with 3 on its return, after a restart of all the others |
| X6 | Three of four sites were removed by force at once. One passed, two were refused, and the ledger ran on. A later try passed, and the last voter's removal was refused. A dead site of two could be removed |
| X7 | A site's only node was removed and the cluster restarted. A query on its rows gave no answer in 15 s, also after a new node had joined there |
| X10 | The doctor failed once the signer's site was removed |
| T1, Z8 | A sole voter's old disk gave no answer and logged its refusal, and the newest disk then served. A copied data folder, a deleted `ledger-mark`, one of random bytes, and two restores before one start were all accepted. Six restarts of three voters, half by SIGKILL, cost no seat. Nor did an upgrade from 571efa79 of a cluster that that release had restored |
| Second restores | A node ran through three restores of one backup, with other writes between them. It restarted itself twice, and every answer was right |
| T3 | The sole voter's member and the learner's were each paused. Loads ended after 11 s and 14 s. A pause of the whole node for 15 s ended no member |
| Z2 to Z4, Z8, Z14, Z15, Z19, Z20, V4 | The changes were read and their scripts passed. No new failed reads were injected |
| S1, V1 | The changes were only read |
| W3 | `DELETE`, `UPDATE`, `MERGE`, an insert from a submitted folder, one with parameters and another spelling of the name, and a delete whose SQL is withheld from dbt's user all survived a stale backup |
| W16 | Eleven sound renames passed, to the names of a CTE, an alias, a macro, functions and another schema's table. Circles through a table macro, a three-part name and the search path were refused |
| M2223 | Ten of twelve models with unusual types were built, and ten ran again under `on_schema_change='fail'`. The two failures of the first build were not looked into |
| M2222, M2224, M2228 | Their scripts passed |
| Q22 | Nineteen queries through `braid sql` were right, as were those through psycopg that read a table |

Two runs failed in the harness and were repeated: one loaded equal files at two sites, and one gave 571efa79 a flag of the doctor that it does not take.
A model with a space in its alias was not built, so W3 was not tried for such a name.

## Small things, not filed

- After a model is put back, queries on it warn that a job "read rows of NAME__dbt_backup that have been replaced since".
- A node that restarts itself after a second restore has the process name `exe`.
- A refused loader of 571efa79 says that jobs wait until its command succeeds. They wait for `braid forgo` too, which the repeated load does say.

## Leads that were not tried

- The warning about a removed site advises `braid forgo TABLE`, which also gives up the failed loads of the site where it is run.
- `holdJobs` calls `AnnounceLoad` before the interceptors that follow the version check.
- A drained site that is switched off with notices in its outbox can be removed without force.
- When `braid_is_models_own` says no, the backup is dropped in silence, though after a kill it may be the only copy of a column.
- After an undo, dbt's cache still has the backup, which could fail a microbatch model's next batch.
