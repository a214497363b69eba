# M2356: A copy of a file under another day counts twice if it looks just like a snapshot's second day

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L9.
A file of 100 rows is corrected in one, renamed, and loaded under the next day. A job counts 200. So it does for an unchanged copy in the second day of an attached folder. Both look like the next day of a snapshot, which [M140](M140.md) and [M143](M143.md) chose to accept.

## The fix

A file is refused if it has nearly all of the 30 or more rows of a file in one other partition, whether it is loaded or attached, and whatever it is called (`tabledb/lookalike.go`, and `copiesAmong`).
Two guesses went: that a name with a digit, a weekday or a month is a snapshot's, and that an attached location needs three partitions before a copy is suspect.

A snapshot's second day is, byte for byte, such a copy. So it takes a declaration: `--append` on that day, `--replace` in the nightly script, or `braid attach --append` at any time.
A load records that its rows recur, and that marks the table as one of snapshots, at every site. So the days after the second need no flag.
A first version marked only the file. By reading, a snapshot of which a third changes daily would then have been refused every few weeks, whenever its sample of eight rows missed a likeness and then found one.

No existing table stops. Its loaded files do not say that their rows were new, and only a copy of one that does is refused. Its attachment lacks `DoubtsCopies`, which leaves it the old rule for equal bytes.

## What it cost

A new table of daily snapshots stops once, on its second night, unless its script or its attachment has the flag from the start. The refusal names the flag, and jobs wait meanwhile.
That is why the rule was first rejected. It was taken in the end because the other choice is a wrong count in silence, and not only on the second day: a loaded copy under its original's name passed on any day.

| Other rule | Why not |
|---|---|
| Refuse only once the table has shown that its rows do not recur | No sound night stops, but the copy still counts twice on the second day |
| Ask for the declaration at the first load | Every table would need it, so no ordinary first load would work |
| Skip the copy | A snapshot's second day would be missing, which is as wrong |

A file that has under 30 rows, or of which over a quarter has changed, is still taken for a new one. So is a changed copy of a file that was loaded before the upgrade, even under a name that was refused until then.

## The test

`check/bugs/M2356_copy_under_another_day_counts_twice.py`, `TestALoadedFileIsKnownAgain` in `internal/run/load` and the story `secondDayOfASnapshot` in `internal/run/attach` show the bug without the fix.
`TestADailySnapshotNeedsAFlagOnlyOnItsSecondDay` has the sound nights.
