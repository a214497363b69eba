# Tests changed when replacements came to match one to one

Both follow from [M2260](../bugs/M2260.md): one new folder no longer stands for several old ones.

| Test | Old | New |
|---|---|---|
| `TestAReplacementSparesThePartitionsFilesInAFolderThatItWasNotGiven` in `internal/ledger`, its last line | A file in a third folder, which resembles nothing, replaces north's and south's files. That was the limit itself | That offer is refused, and passes with `DropUnmatched`. `TestAReplacementTakesOutOnlyWhatItMatchesOneToOne` checks that a file which does have both folders' rows needs no flag |
| `amend` in `check/meters.py` | Gave `--replace` for a day that may have several lots, each from its own folder | Adds `--drop-unmatched`. The draws and the expected rows are the same |

Not yet checked.
