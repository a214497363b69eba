# M1981: Repeating a folder shows an error that was withheld

Kind: security
Status: fixed

## How it showed, and its cause

A folder's job failed with a value of a table that its user could not read, and the error was withheld. The user repeated the command with the same request id, and was shown the value.
A repeat unbinds a failed job, so that its SQL can be corrected. That drops its lineage, but kept its error, and nothing of an unbound job is withheld from its own user.

## The fix

The repeat keeps the error only if the user may see it. Otherwise the error is gone, for administrators too.
Keeping the lineage instead would have refused the retry of SQL that no longer reads the closed table.

## The test

`corrections.txtar` is in `service/rights`. It fails without the fix.
