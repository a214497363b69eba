# M367: Dates whose files a load passed over as expired are answered as empty

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it. A table kept 30 days, and a folder with a day of 40 days ago was loaded. A job on that day gave no rows and no warning. With `retain` after the load, it failed.
Jobs went by what expiry had dropped, and a load that passed over files recorded nothing.

## The fix

A load records those dates as expired when it has found the files, even if it fails later (`Ledger.notePassedOver`). Their rows were never read, so a job's filter is tried on the dates themselves, and not on bounds of the rows.

## What it cost

A load that first passes over a date makes one more write, and the table's head has one more list of days; folders without it are read as before.
Each job's filter is tried on those dates, which was not timed. A job that filters only on a timestamp column is warned of them, however recent its bounds.

## The test

`TestDatesThatALoadPassesOverCountAsExpired` in `internal/ledger`, which was seen to fail without the fix. `TestAJobThatNamesADateWhichALoadPassedOverFails` in `cmd/braid` has the jobs.

## Attempts to break it

On real nodes, an independent tester's jobs on a passed-over date failed in three spellings, and also after `retain --forever`, until the date was loaded. Jobs on recent dates ran without a warning.
A passed-over `day=1970-01-01` made a site that had begun two days before owe the table's earlier days, so sound jobs waited (M501).
