# Every call that deletes a file or a record

Someone who wrote none of them went through these calls in search of a way to lose confirmed data, after the review's bugs had been fixed. They were found by searching all Go code but the tests for `os.Remove`,
`RemoveAll`, `Rename`, `Truncate`, the ledger's `delete` and a shelf's `Delete`. The audit was by reading, and each finding has a test. It found [M24](M24.md) to [M31](M31.md).

## Synced files

All go through `Store.end`, except that a sound copy may take the name of another with the same hash.

| Who | On what proof | Found |
|---|---|---|
| The sweep (`site/sweep.go`) | The owner's fate. A voter that is behind, an error and an unknown owner all keep the file | Nothing |
| A surplus copy in a site (`replica/trim.go`) | The survivors have read it, in the same session | Nothing |
| A surplus copy of an output (`store/surplus.go`) | A mark, and then a current read of the manifest | Nothing |
| A copy that is set aside (`store/aside.go`) | Another node has just read one, or the fate | [M29](M29.md) |
| A failed sync (`store/put.go`) | The hold was never durable | Nothing |
| `Discard`, a task's loans, `Open` | They take only unsynced holds, `tmp/`, and names under `scratch/` that have no hold | Nothing |

## The ledger's records

| What | On what proof | Found |
|---|---|---|
| An output and its name (`DropOutput`) | A user's word, or the agreed time, or a newer job. It is refused for a table, or while a job reads it | [M27](M27.md), [M30](M30.md), [M121](M121.md) |
| A job's record, program and blobs (`Forget`, `Tidy`) | Its attempt is dead | Nothing |
| A program that has no job | The write guards the job's absence, and a job's first write guards its program ([M123](M123.md)) | Nothing |
| An old catalog (`Copies`) | The write that replaces it, unless it is pinned | Nothing |
| A load's rows and seals, by `drop` | A user's word, and only what the named version had | Nothing |
| The same by retention, and replaced rows | The agreed time, and the table's newest partition | [M27](M27.md), [M28](M28.md) |
| A moved load | The heir's nodes have read it, and one write swaps the two | Nothing |
| A load's record (`bury`) | It has no rows and no pin, or it is open and that record is guarded | Nothing |
| A site's rows (`ForgetSite`) | Its decree, which without `--force` demands that it has none | Nothing |
| Definitions | A user's statement, guarded by what it read | Nothing |
| Interrupted loads, turns, answered calls, indexes, absences, caps, an attachment's seals | None holds confirmed rows | Nothing |

A removal deletes nothing, but locks a disk out for good, and so was audited too: [M24](M24.md), [M25](M25.md), [M26](M26.md), [M120](M120.md).

## Other files

| What | Why it is safe | Found |
|---|---|---|
| A member's folder (`vacate`) | The other voters have removed its seat, or have given the node a new one | Nothing |
| The same by a restore | An operator's word | [M31](M31.md) |
| What a failed `init` or `user add` has written | Each first makes sure that the file was not there. A token that may work is kept | Nothing |
| Downloads and backups | They delete only their own temporary names, and rename a synced file over the one that the user named | Nothing |
| Receipts, notes, crash reports, a loader's delivered notices, the folders of tasks and of the lab | None holds confirmed data. These were judged by their paths alone | Nothing |

## What has changed since

A third reader went through the calls that were added or changed after 82f0afa, found by the same search in the difference.

| What | On what proof | Found |
|---|---|---|
| A member's folder, at a draining site or node | As above, but a site's last copy went before its next had caught up | [M225](M225.md), [M226](M226.md) |
| `ledger.last` | The node's new member has caught up, or members at two sites have every write that the ledger had after the seat was given up ([M381](M381.md)) and keep their seats | [M280](M280.md), [M282](M282.md), [M310](M310.md) |
| What an interrupted `init` has left (`undoInit`) | Its unfinished configuration, no finished one, and no store in its data folder. The profile must have that try's token | [M227](M227.md) |
| A restore's working folder | It is inside the locked data folder, and has only copies | Nothing |
| A member's mark (`forgetMark`) | Most voters agree on another sum. Its database stays | Nothing |
| A table, a definition or a job that cannot be decoded | An administrator's word for the whole of it, and a record that passes its checksum, so one member's rot is not enough. It is refused while a job reads the table or the output | Nothing |
| An output that has lost its name, and the note of a table's last name | The write guards the name's record, or the table's | Nothing |
| A node's places in a table's queue | They are hints, and the write still decides | Nothing |
| A table's log as a child process reads it, and a program's drafts and verdicts | They are temporary copies. These were judged by their paths alone | Nothing |

## The dbt adapter

Its macros were read later, with those of dbt's own that it does not replace. None can reach a loaded table or a job's output, which SQL cannot change.

| What | On what proof | Found |
|---|---|---|
| A model or a seed, by `CREATE OR REPLACE` | The write that publishes the new one. With post-hooks, a copy or the view's query is kept until they pass | [M152](M152.md), [M155](M155.md) |
| A model that changes its kind | It is renamed, and dropped only after the new one has its name and its hooks have passed | [L3](L3.md) |
| `NAME__dbt_tmp`, and a unit test's empty table | dbt reserves that ending, and they never have the only copy of a model | Nothing |
| `NAME__dbt_backup` | The model is there under its own name. If it is not, the backup gets that name back first | [M152](M152.md) |
| A model whose hook has failed | Its predecessor is at hand, or it had none | Nothing |
| A test's stored failures | dbt drops them before the test runs again, as on any database, so a test that breaks leaves none | Nothing |
| `dbt clone --full-refresh`; a schema | The first makes a view as a model does. Nothing drops a schema | Nothing |

These were also run on three sites. Two builds at once, with a change of kind and a post-hook, both passed and left nothing over. A site was killed during two post-hooks, and both models were put back through a new connection.
A seed with a bad value left the old seed. With `allow_partial` and a late site, dbt warned, and the model was marked as partial.
dbt has no lock, so a build whose hook fails can put a model back over that of another build which is in its own hooks at that moment.

## Calls that were added later

Someone who wrote none of them searched the changes since this audit in the same way, and also for new callers of what is listed above. This was by reading, except where a bug's file says more.

| What | On what proof | Found |
|---|---|---|
| A table or a definition that cannot be decoded (`ledger/undecodable.go`) | An administrator drops all of it by name. The record passes its checksum, so this is no fault of one member, and an unknown format does not count. It is refused while a job has pinned the table | Nothing |
| A job that cannot be decoded, with its output and indexes | The same, by its id. It is refused while a job reads it. The indexes have a name only as a hash, so no other job's entry can match | Nothing |
| An output that has lost its name, and the note `renamed/<job>` | The write guards the name's record or the table's, and a refusal writes nothing | Nothing |
| A program that has no job | As above | [M241](M241.md) |
| All of a node's turns at a table | They are hints, and the prefix is always within one table's queue | Nothing |
| An heir's copy of rows that only a pin has, and its record | No open job has a version with those rows, in this load or in one that it took over from. A voter that knows of the drop knows of the pin | Nothing |
| A file about which the ledger has answered twice (`replica/audit.go`) | Either answer, since a fate only moves forward | Nothing |
| The ledger's folder, keys and profile of an unfinished `init` (`node/setup.go`) | Its configuration is still marked as unfinished, and no node has made a store there. The profile goes only if it has that cluster's token | Nothing |
| A restore's folder `restoring` | It has only copies, and a folder that was set aside is put back first | Nothing |
| A task's folder of splits, a local copy of a table's log, a program's judged scripts | They are made for one task, under its own folder or inside its box | Nothing |

## Segments, slices and restores

The same search was made of all Go code at disk format 8, by the engineer who mended [X1](X1.md). The tables above asked only whether the present ledger needs a file.
Each was now also asked of the copies that a restore may use ([the design](../backup-holds.md)). The calls that are new since the audits above were read, except where a row says otherwise. The older ones were matched to their rows, and not read again.

### Synced files

| What | On what proof | Found |
|---|---|---|
| An output's parts, a SQL table's segments, a large manifest | `Fate`: the output is dropped, no backup that holds files lists it, and the second site of two has that revision | [X1](X1.md), [T4](T4.md) |
| A load's splits, and its lists of splits and sources, after a drop, a replacement, retention, a heal or a move | The same, by its partitions. No pin has them, and they can no longer be reverted to | [Z1](Z1.md), [Z9](Z9.md) |
| A manifest's file that another has replaced, and a surplus copy at a third site | The same. A backup lists an output with its manifest, so any change of that holds all its files | [X1](X1.md) |
| A copy that is set aside | As above, and its fate is the same `Fate` | Nothing |
| A slice's parts | Its record is gone. Nothing confirmed is in a slice alone, and a job that finds one gone reads the rows | Nothing |
| The files of an attempt that began ahead of its record (`Disown`) | One write guards that its job has no record, and only the ledger that it was submitted to may make that write | Nothing |
| A removed node's disk | Its files are read back from the nodes that stay, also those that only the newest backup names | [M2276](M2276.md) |

### Records

A backup and the second site have their own records, so deleting one here takes nothing from them.

| What | On what proof | Found |
|---|---|---|
| A segment's output, after a compaction or an overwrite (`releaseCommit`) | No version that is the latest, is pinned, or is the base of a running write has it. That write and each pin guard each other's key. An open job that cannot be decoded refuses it | Nothing |
| A commit, and a whole log (`tidyLog`) | It has no files and hides no rows of one that has, under the same guards. A log goes once its table is undefined and no open job has to do with it | Nothing |
| A commit's list of segments (`dropBounds`), and an attachment's list of lost files | The write that stores its successor | Nothing |
| A slice, a series, their homes | They can be made again. These were judged by that alone | Nothing |
| A command's debt, and a loader's (`debt_store.go`) | The command has no open load left, or the debt has no part left. They hold no rows | Nothing |
| A schema with all that is in it | A user's statement. Without CASCADE, the write guards that nothing has been put there | Nothing |
| A seal | The write that takes out rows which it covered, or a user's word. A missing seal only makes jobs wait | Nothing |
| A backup's entry, and its list | A later backup's client has saved it, or the agreed time has passed its age, or its copy was never finished | Nothing |
| Old revisions (`Compact`) | A read of one begins again, and a watch that has missed one has every fate asked again | Nothing |

### Other files

| What | Why it is safe | Found |
|---|---|---|
| What a download's folder has besides its parts | The folder is braid's own, locked, and of this user | Nothing |
| A claim on a prefix in a store | Its writer has written nothing else, or the marker is there. No part is ever deleted | [M2275](M2275.md) |
| A loader's notice | The ledger has recorded it, or has refused it for good | Nothing |
| The folders of `lab get` and `lab chaos` | The same command has just made them | Nothing |
| Working files of the kernel, of direct reads, of Iceberg and Delta, and of the upgrade from format 3 | They are temporary copies. These were judged by their paths alone | Nothing |

## What is left

- A site's removal, and that of a node which is down, do not check the files that only a backup names. The guide asks for a new backup after a site has left.
- With three sites or more, a member that has stalled may name deleted files. Its copy is needed only once two sites are lost.
- A cluster of one machine has only its own clock.
