# M7354: After a REVOKE, every user can still read the rows of a table's large uploads.

Kind: security
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Security. Plain use. "A user who may not read a table cannot see its columns, nor the SQL and errors of others' jobs on it" (docs/security.md).

A table is made and filled with 20,000 rows in one transaction, as by `pandas.to_sql`, and is then closed with `REVOKE SELECT ... FROM PUBLIC`. eve's query is refused, but `braid jobs --json` shows her all 20,000 rows, for as long as the history has those jobs.
The rows of a small upload are withheld once the table is closed. The limit is about 240 KiB.

## The cause

`stage` in `internal/serve/pgwire/upload.go` sends each chunk as the SQL of a job named `upload_...`. `guard` ties those jobs to the table only if it is closed at that moment. Otherwise they read nothing, and no later `REVOKE` applies to them.

## The fix

An upload's chunks are tables of a temporary schema of its own, which no other user may read ([M7203](M7203.md)). The guard, and the refusal of a large upload to a new closed table, are gone.

## What it cost

An upload of over 240 KiB takes two more writes of the ledger. If its node is killed, the chunks stay until that user's next temporary schema there.

## The test

`check/bugs/M7354_revoke_leaves_a_tables_uploaded_rows_readable.py`. Also `TestTransactions/temporary` in `internal/serve/pgwire`.
