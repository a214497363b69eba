# Statements in a night's folder

**Conclusion.** A folder's statements, and the jobs that depend on them, are recorded with their SQL alone. Each is bound to its tables when its turn comes,
by the ordinary submission, in its user's name. So no statement has a second way of being checked or run.

## The problem

A folder refused `CREATE TABLE`, so a night with state needed dbt or another live client. A job's names are bound when it is submitted: views are written out,
and a SQL table becomes a fixed set of files. In a folder the table may not exist yet, and its readers must see what the night's statements write.

## Options

Only the last was built. None was timed against another, since they differ in what they can do.

| Option | Why not, or why |
|---|---|
| The client submits each statement when the one before has finished | The night stops with the client. |
| Bind at submission, and look the table up again at the pin | An INSERT's casts and a MERGE's rewrite need the target's columns, and a view needs its tables. Every kind of statement would need its own foresight. |
| A queue of submissions that are no jobs | `status`, `wait`, `cancel` and request ids would not know them, and a name would give last night's rows meanwhile. |
| **A job without a binding** | It is a job throughout. It costs two more writes and a few reads of the leader for each step of a chain. |

The first design gave the bound job a new attempt with the same number. An old record would then have called that attempt dead, and rule 6 would have let its files go.
A new number would have lost a cancel that was aimed at the old attempt. So it keeps its attempt, which has done no work.

## The order

- A reader goes after all of a table's writers. That alone would run `2_clear.sql`, a DELETE, before `1_copy.sql`, which archives those rows. Such a folder is refused.
- A mistyped `INSRET` is no statement, so its table's readers would have run without it. A folder with statements is therefore refused whole if a file does not parse.
  If the mistyped file is the folder's only statement, braid cannot tell it from a mistyped query; the command fails, and the other queries run.
- A list of jobs to wait for is not enough between nights. While Monday waits for a site, Tuesday would replace the staging table that Monday is yet to read.
  So each job names what it reads and writes, and waits for earlier open jobs that conflict. The lists are the client's word, and so hold only among one user's jobs.
- A job that has failed is not open. Two rules cover that: a statement that reads its own target does not pass over a failed night, and a retry does not read a later night's writes.
  They search the job history, so they forget with it, and a table's first such statement reads all of it.
- "Use a new request id" was braid's advice for corrected SQL. In such a folder that adds the night's other inserts twice. So a failed deferred job takes corrected SQL under its own id.

## dbt

dbt's own materialization writes the new rows to a temporary table, and then merges that. Here both would cross the links, so the model's query is the MERGE's source.
`delete+insert` is two statements elsewhere. Here it is one MERGE whose source has each row twice, once to delete its key and once to be inserted.
Naming the query twice would have been simpler, but a query with ties could then delete keys that it does not insert.

The 22 cases of dbt's own adapter tests for incremental models and snapshots pass; one needed its times written without the offset `-0`.
The project of the review by a new user was built on two nights of a few made-up rows. Its incremental model, microbatch model and snapshot had the right rows.
Three of its 13 nodes still fail: a Python model, `persist_docs`, and a grant to a user whom that cluster did not have.
