# C2: A dropped table comes back, made by a statement from before the DROP

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: "A `CREATE OR REPLACE TABLE` fails, and changes nothing, if a later statement has replaced, renamed or dropped the table meanwhile"; promise 19c. That holds only if the table existed when the slow statement was submitted. Otherwise, if the table is then made and dropped, or made and renamed, the slow statement still publishes, and queries read a table that was dropped. `DROP TABLE IF EXISTS` during the wait succeeds too, and is undone. A statement may wait six hours for a late site. dbt makes and renames such names on every run.

Cause: ledger/definition.go:246 compares revisions, and an absent name has revision 0 both before and after. Fix: keep a tombstone with the statement's Seq for each dropped or renamed name, also for `IF EXISTS`, and compare that. Or have those statements fail the open jobs that create the name, in the same write.

Evidence: reproduced 2 of 2 times with C2_dropped_table_comes_back.py.

## The fix

Each statement that drops or renames a table or view writes the key `undefined/<schema>/<name>`, and a job cannot publish that table, or be retried, if the key was written after the job was submitted.
`IF EXISTS` writes it too, but only for a user who may use the name, so that nobody else can make a statement fail.

## What it cost

One small key for each name that has ever been dropped or renamed. It goes with its schema.

## The test

`TestASlowCreateCannotUndoALaterDrop` in `internal/serve/service`, which failed without the fix.

## Attempts to break it

An independent reader went through the orders of CREATE, DROP and RENAME of tables, views and schemas in the code, and found none that lets a slow statement publish. That was by reading.

Another ran twelve such orders on three sites, with the slow statement's site restarted before the seal: a schema that was dropped and made again, with and without CASCADE; a view of the name; another case; a table renamed onto the name
and away; a DROP by the search path; a cancel and a retry; and CREATE without OR REPLACE, and with IF NOT EXISTS. No slow statement published. In eight rounds of races between three sites, one CREATE of a name won and its rows were the table's,
one RENAME won, six increments of a table lost no update, and a DROP SCHEMA never left a table or view without its schema.
