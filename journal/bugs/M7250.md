# M7250: A job that is submitted as a single file does not wait for the same user's earlier write.

Kind: wrong answer
Status: open

## Who found it

The tester of the core, by reading, with [M7304](M7304.md). That bug's fix covers only folders.

## How it showed

A folder's `INSERT OVERWRITE` waits for a late site. The same user then submits one file that reads that day of the table. It finishes at once with none of the day's rows, and has no warning.
docs/scheduling.md says that a job "waits for the same user's earlier submissions, if they write what it uses".

## The cause

Only a folder's jobs have a `Deferral`, which lists what a job reads and writes. `ConflictsWith` in `internal/ledger/deferred.go` needs one on both sides.

## The fix

None yet. The fix of M7304 at first changed the manual to say "earlier folders". That narrowed the promise, and was undone. Record what every submitted job reads and writes, and defer by that.

## The test

`check/bugs/M7250_single_file_does_not_wait_for_its_users_earlier_write.py`.
