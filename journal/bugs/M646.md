# M646: A partition in two folders is read half written, if the other still has its `_SUCCESS`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it, at c0ecb245. `north/day=X` and `south/day=X` each had a marker. The second was removed and written again, and a job finished with its first new file. Braid went by the most markers above any of the partition's files.

## The fix

Braid remembers which folders had a marker, and a file below one of them that lacks it makes its partition unfinished. See [M645](M645.md).

## What it cost

See [M645](M645.md).

## The test

`TestAFolderThatIsWrittenAgainHoldsJobsUntilItsOwnMarkerIsBack` in `internal/run/attach`, whose case "beside another marker" failed before the fix. So did "without partitions". The tester's script was run again, and was right.

## Attempts to break it

An independent tester removed and refilled one of a partition's two folders on a real node, and jobs waited until its marker was back. When both were removed and only the first was back, a job finished without the second, as it did before the fix (M833).

This fix has since been replaced by [the rule for attached rows](../attached-rows.md).
