# M1340: A folder that has left its spool unsearched is paid by a search from above

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An independent tester (a model) found it in the code, and then on a real node. A load could not read `spool/day=…/02`. The spool was emptied, and the next hour's same command loaded `03`.
A job gave 101 of 111, and a seal passed. A load of `spool/*` that was killed in its search was paid in the same way, once its folders had gone.
Every unsearched path was paid by a search of any folder above it. That is right for debris, which the user is meant to remove, but this folder was known to have been there.

## The fix

The loader marks an unsearched path as `Present` if it is a folder outside `_temporary`, or may not be looked at. Only a search that meets that very path pays for it.
A cron job that is repeated, or whose permissions are mended, meets it. Whoever moves the folder away, as with an unreadable `lost+found` or a Delta table, runs `braid forgo`, as for a file.

## The test

[The reproduction](../../check/bugs/M1340_folder_that_has_left_its_spool_is_paid_from_above.py) fails without the fix. `TestWhatASuccessPays` and `run/load/findings_test.go` have the rule's cases.
