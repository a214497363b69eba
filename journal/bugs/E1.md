# E1: A folder's job reads last night's output if it uses a view, a macro or a schema

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md says that a name means "that job of the same folder". The client links a folder's jobs by the table names in each file's own text. It misses a job that is
read through a view or a macro. It also misses **every** name in a file that mentions `schema.table` or calls a table macro, because its own check refuses those and the refusal is
ignored. Such a reader is submitted at once, binds to the name's previous job, and finishes with last night's rows. The night exits with 0. `FROM rollup JOIN mart.rates ...` is enough, so
anyone who uses folders and schemas together will meet this.

Cause: cmd/braid/submit_night.go:143 calls `plan.Tables` on SQL that has not been expanded, and line 144 drops the refusal. Fix: ask the cluster which names each file reads after expansion, and
never submit a file whose names are unknown. As a guard, send all the folder's names with each job, so that the cluster refuses one that binds to an older job of such a name.

Evidence: reproduced 6 of 6 times with E1_night_reads_last_nights_job.py. It is a race, which three or four of its four readers lost each time. F6 has the case of the view.

## The fix

The client asks the cluster which names each file reads once it is expanded (`TablesRead`), and does not submit a file for which no node could answer. Each submission also lists the folder's names,
and the cluster refuses one that would bind to an earlier run of any of them. That covers a view that changes in between, and a query whose names could not be found.

## What it cost

A folder takes one more round trip to the ledger's leader, for all its files at once. The API has a new call and a new field.

## The test

`cmd/braid/testdata/night.txtar`, and `TestAJobOfAFolderMayNotReadAnEarlierRunOfAnother` in `internal/serve/service`, which failed without the fix.

## Attempts to break it

An independent reader ran a folder whose jobs reach the end of a chain through a search path, a macro, a view whose WITH entry has the job's name, `braid.public.`, another case and a PIVOT.
All read that night's rows, and a repeat of the night was accepted.
