# Y37: An empty hour replaces its rows if the day is named

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester of loading found it at 571efa79. A day was exported again, and one hour's export left only a header. `--replace` of the day's folder took that hour's rows out.
`refuseEmpty` asked only that the named partition had rows, and the empty file's name satisfied the other guard. An hour with no file at all went too, if the other files had new names.

## The fix

A file without rows matches nothing, and files and folders are matched only within their own partition ([the design](../matching-replacements.md)).
`refuseEmpty` also looks at every depth. It runs again at the commit, for a file that turns out to have no rows only when it is converted.

## What it cost

A day that has rightly lost an hour needs `--drop-unmatched`.

## The test

`TestAReplacementTakesOutOnlyWhatItMatchesOneToOne` in `internal/ledger` and `TestAnHourThatTurnsOutEmptyReplacesNothing`, which failed without the fix. `check/bugs` has the tester's script.
