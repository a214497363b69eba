# P7: A slow `CREATE TABLE` takes the name of a table that was loaded meanwhile

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester who checked a record of clients' requests against the promises found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; plain use. Breaks 38b: "whichever comes second is refused". While `CREATE TABLE depots` waits, the same user loads `depots`, and can query it. The statement then finishes too. Every query on the name is now refused,
and `get depots` gives the statement's rows. The window is the whole life of the job. Repeated: 3 of 3 times. Cause: `checkTableName` (internal/service/names.go) sees neither a definition nor a named job,
and `Job.obstacle` (internal/ledger/definition.go) does not look for a loaded table as it publishes. Fix: have `obstacle` read and guard the loaded table and the job of that name. By reading, `checkRetry` and `submit --name` have the same gap.

## The fix

The write that publishes a new table reads and guards the loaded table and the jobs of its name (`otherUseOf` in `ledger/names.go`). The statement fails if either has it, and so does its retry.

## What it cost

One more read at the nearest voter when a new table of the schema public is published.

## The test

`TestASlowCreateTakesNoNameThatHasBeenTakenMeanwhile` in `internal/ledger`. The script of P7 in `check/bugs`, which shows the bug without the fix.
