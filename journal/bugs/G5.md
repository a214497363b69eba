# G5: After `braid detach`, any analyst can pass their rows off as the table

Kind: security
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

sharing.md says that the name of a table that has been dropped "is kept for the users who may load". Detaching a table's last attachment also ends the table, but frees its name.
An analyst then ran `CREATE VIEW scans AS SELECT 'eve'`. Every reader of `scans` got those rows, and the loader's `braid attach` was refused.
docs/analysts.md tells operators "to change a flag, detach first", so the gap opens in ordinary work, and the name can be taken by accident too.
The cause is `service/attach.go:72`, which lacks the `reserveForLoads` of `service/drop.go:28`. Reserve a name when a table is first loaded or attached, so that no way of ending it matters.
Reproduced 3 of 3 times with G5_detached_table_can_be_impersonated.py.

## The fix

A name that is nobody's is reserved for loaders when its table is first loaded, attached or declared, so no way of ending the table matters. `detach` also takes over a name that was a user's before, as `drop` does.

## What it cost

One more write at a table's first load. A first load that fails keeps the name from analysts until an administrator gives it to one.

## The test

`TestALoadedTablesNameIsKeptHoweverItEnds` in `internal/serve/service`, which failed without the fix.

## Attempts to break it

After a loaded table was dropped, an independent reader tried its name as another user: in capitals, as a job, as a job `public.sc`, and by renaming a view. Each was refused.

A second reader tried a dropped table's name, and that of one which had only been declared, as a view, a table and a table macro, also under `main.` and `braid.public.`. Each was refused. A schema of that name, and the name within another schema, are allowed, and hide nothing.
