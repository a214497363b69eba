# M403: A repeat that is refused only for input that has aged out or is gone leaves the name its old rows

Kind: broken promise
Status: fixed

## How it showed, and its cause

The engineer who fixed [M295](M295.md) found that this is left. Promise 13 says that a refused submission counts as a failed job of its name. A repeat fails, but is not recorded so, if the only change is one of these:
its table has lost its oldest dates, or so many partitions that their names were not kept; a table or macro that it read is gone; or a table that is made in SQL was made again.
The name keeps the output, which is the right answer over the input that the job pinned. Both `braid get NAME` and a query on the name warn.

## What was tried

Recording every such refusal, under M295. A sound night does these very things after its jobs have run, so it lost its names merely by being run again, and most of those outputs cannot be made again.
That is [M252](M252.md), which is worse. Nothing in the ledger says whether such a drop was meant as a correction.

## The fix

Braid no longer guesses whether a drop was a correction: every `braid drop` of rows from a table that goes on is one, whatever their dates and however many partitions they had (`Removal.Dropped`, `wasCorrected` in `service/outdated.go`).
A table ages only by `braid retain`, or by an attached folder's loss of its oldest dates.

For a table or macro that is gone, or a table that was made again in SQL, no rule serves both this and M252. Promise 13 is narrowed there, and not met: such a repeat fails, is no new job, and leaves the name its output, with a warning.
The same holds if replacements or listings, but no drop, have taken more partitions than the table keeps the names of.

## What it cost

A night that drops its oldest day by hand, and is run again under the same request ids, takes the names from the outputs that read that day. `--last-finished` still gives them.
Drops that 571efa79 recorded have no flag, and are judged by their dates as they were then.

## The test

`check/bugs/M403_repeat_refused_for_aged_rows_keeps_the_name.py`, unchanged; `cmd/braid/testdata/repeats.txtar`; and `TestADropStaysADropHoweverManyRemovalsFollow` in `internal/ledger`.
