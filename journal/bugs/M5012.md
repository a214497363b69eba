# M5012: One stray quote in a live CSV log stops its follower in silence, and jobs finish without the later rows.

Kind: wrong answer
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Wrong answer. Plain use, with one bad line. "A malformed row ... fails the command with its file and line", and "When a load fails, jobs that may read its partitions wait" (docs/loading.md).

A writer that keeps its log open writes `1,pipe 5" long`, and then 50 good lines. For the next 90 s the follower loads none of them and reports nothing, and each job finishes with 0 of those rows. So it is with `--on-error quarantine` too.
If the bad line has a field too many, jobs wait at once, or the line is quarantined and the 50 rows are loaded. A plain load names the stray quote and its line.
By reading, the follower goes on only at the next stray quote, or when the writer closes the file. With quarantine, 1,000 more lines also end it.
It repeated 2 times in 2.

## The cause

`cutOf` in internal/run/follow/copy.go counts quotes, so any odd one opens a value. The reader that loads the file opens one only at the start of a field.

## The fix

`textfile.WholeRows` finds the ends of rows with the reader that loads them, so a bad line reaches that reader in the next round. A quote that stays open over later lines is owed after two minutes. See [the design](../following-by-ranges.md).

What it cost: new lines are parsed once more.

## The test

`check/bugs/M5012_one_stray_quote_stops_a_follower_in_silence.py`, and `TestPartsGiveTheRowsOfTheWhole` in internal/base/textfile.
