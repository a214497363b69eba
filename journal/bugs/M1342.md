# M1342: Files that no search has found can leave their spool unnoticed

Kind: wrong answer
Status: a limit

## How it shows, and its cause

A load is killed during its search, or meets a crashed job's `_temporary`, a dangling link or a folder that it cannot read. So it owes a path, and knows of no files there.
The files are then deleted, others come to that same path, and the same loader loads those. That pays the debt, and jobs finish without the first files' rows.
A folder that has itself gone does stay owed ([M1340](M1340.md)).

## Why there is no fix

| | The rows are lost | Nothing is lost |
|---|---|---|
| killed in its search | The spool had `01.csv`, which was deleted. Then `02.csv` came. | The spool was empty, or had `02.csv` in a copy that each run makes anew. |
| `_temporary` | The crashed job is never run again, and the next hour's job writes there. | The crashed job is run again, and Spark gives its files new names. |

In each row, both histories send the same notices and leave the same folder. The second is the ordinary recovery, so to hold the first is to need a person after every kill and every crashed job.

- The files' times do not tell them apart, since in all four cases the loaded files are newer than the failure. Nor does the folder's, which any new file changes.
- To list the files before announcing would only make the same kill leave no sign at all.

A script that empties its spool only after `braid load` has succeeded is safe, and so is one that gives each batch a folder of its own and names that folder.

## The test

[The reproduction](../../check/bugs/M1342_files_that_no_search_found_leave_their_spool.py) plays both histories of `_temporary`, and still shows. The kill is argued, and was not played on processes.
