# M835: A `chmod` of the one empty file that stays hides the loss of all a marked partition's rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the fixes found it, at 779e06c9, as a gap in [M647](M647.md). A marked day had a file with rows and one with only a header. The first was deleted and the mode of the second changed, and a job finished without the rows. Only files with rows were known by their bytes, so the day seemed to have been written anew.

## The fix

A file without rows is an old one if its partition had one with the same bytes and name.

## What it cost

A complete partition that is written again with only the same empty files holds jobs until `braid attach` is repeated. That cannot be told from a loss.

## The test

`TestANewModeOfTheEmptyFileThatStaysDoesNotHideTheLossOfAllRows` in `internal/run/attach`, which failed before the fix. The tester's script was run again, and was right.

## Attempts to break it

On a real node, another tester repeated the `chmod`, and the job waited. But a day that had lost a file, and was written anew in fewer files with the same empty one, now holds jobs ([M912](M912.md)).

This fix has since been replaced by [the rule for attached rows](../attached-rows.md).
