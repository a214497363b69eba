# M3420: A region's stream is 12 hours behind, and yesterday's job finishes short

Kind: wrong answer
Status: fixed

## How it showed

Three regions each had an Iceberg table, partitioned by `day(ts)`. Two had begun today, and the third had rows up to yesterday noon. Yesterday's job gave 120 of 144 rows, without a warning.
On the same tables, five of nine harmless events held the night, such as a quiet hour or a holiday. With seals, a query without a filter waited for ever, since a stream never seals today.

## The cause

Any row of a date counted for all of it, and all else was guessed from the names of partitions.

## The fix

[Watermarks](../watermarks.md). Undeclared, the date stays open ([M3421](M3421.md)). Declared, the guesses are not used at all.

## The test

`check/bugs/M3420_stream_that_is_behind_gives_a_short_answer.py`, and `TestWatermarksNeverLetAJobMissARowAndHoldNoneThatAllHavePassed`.
