# M254: dbt's undoing of a model can lose its checked rows, or the model

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by an attempt to break [M152](M152.md). A run that is killed during its post-hooks leaves unchecked rows beside the backup. The next run overwrote the backup with them, and put them back when its own hook failed.
And to undo a change of kind, the adapter dropped the model and then renamed the backup. If another run had dropped the backup meanwhile, nothing was left.

## The fix

A run first puts back any backup that it finds, since only a run that did not succeed leaves one. A model is not dropped before its backup has been seen to exist (`macros/materializations.sql` in the adapter).

A view that stays a view has no backup, so after a kill it keeps its new query until the next run. Two runs of one model at once can still undo each other's work, since they share the backup's name.

## What it cost

A run that finds a table's backup copies it once more.

## The test

The last part of `internal/serve/pgwire/testdata/definitions/dbt.txtar`, which failed without the fix.

## Attempts to break it

An independent reader left five backups on a real cluster: a view and a table beside a model of each kind, and a view whose model was missing. A run with `--no-populate-cache` whose post-hooks failed gave all five their checked rows.
The next run made all five into views, and left no backup. The backups were made by hand, and no run was killed.
