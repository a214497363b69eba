# Tests changed when replacements came to match one to one

Both follow from [M2260](../bugs/M2260.md): one new folder no longer stands for several old ones.

| Test | Old | New |
|---|---|---|
| `TestAReplacementSparesThePartitionsFilesInAFolderThatItWasNotGiven` in `internal/ledger`, its last line | A file in a third folder, which resembles nothing, replaces north's and south's files. That was the limit itself | That offer is refused, and passes with `DropUnmatched`. `TestAReplacementTakesOutOnlyWhatItMatchesOneToOne` checks that a file which does have both folders' rows needs no flag |
| `amend` in `check/meters.py` | Gave `--replace` for a day that may have several lots, each from its own folder | Adds `--drop-unmatched`. The draws and the expected rows are the same |

The testers' scripts for Y22, X2 and Y36 slept for some seconds after one table had expired. They now wait for a second round of expiry, which they have run every 2 s.
Those three, and the scripts for Y10, Y37, X8 and Z5, now report a query that gave no answer as a broken script, and not as the bug. X8's query has the usual 40 s, where it had 20.

## The check

A second reader (a model) read each change, and found them as strict. The ledger's test gains a refusal, and the check's oracle is unchanged. `retain --drop-now` only allows an expiry, so the second round is a real one.
It ran both of the ledger's tests, which pass. X2, Y22 and Y36 still show their bugs at 0e9a68e2. The other scripts and `check/meters.py` were only read.
