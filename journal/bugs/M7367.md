# M7367: A rename inside a transaction opens a table that was made under a closed name.

Kind: security
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Security. Plain use, but rare. "After a `RENAME`, only users who could read both names can read the table" (docs/security.md). Promise 119.

`salaries_new` is closed with `REVOKE SELECT ON FUTURE TABLE`. A transaction creates it, fills it, and renames it to `salaries`. Every user can then read the rows. With autocommit the same statements leave the table closed.

## The cause

`change.rename` in `internal/serve/pgwire/change.go` only changes the name that the one `CREATE TABLE` will have at `COMMIT`. The cluster never hears of the first name, or of its grants.

## The fix

A transaction refuses to rename its new table unless every user may read the first name.

## What it cost

Such a rename needs a commit before it.

## The test

`check/bugs/M7367_rename_in_a_transaction_opens_a_closed_table.py`.
