# M5800: A follower reads no line of a live log after `copytruncate`, if the writer did not open it for appending.

Kind: wrong answer
Status: fixed

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "Each row counts once, through restarts, outages and log rotation" (docs/loading.md), and "A follower loads each line once and whole" (check/promises.md, 160).

A service is started as `app > app.json`, and logrotate uses `copytruncate`. The writer keeps its offset, so the truncated file begins with a hole of NUL bytes, and the new lines follow that.
For the next 80 s the follower loaded none of the 100 new lines and said nothing, though it loaded other files in each round. Jobs finished with 200 of 300 rows and no warning. That is so with `--on-error quarantine` and without. If the writer appends, all 300 count.
By reading, this lasts until the writer closes the file, and each later rotation's copy begins with NUL bytes too. With other logs in the folder, a watermark moves on meanwhile.
I saw the same silence, for the 6 s that I looked, on open logs in UTF-16, with carriage returns as line ends, and of JSON objects without line breaks. The manual lists all three as formats, and does not say that they cannot be followed.
It repeated 5 times in 5.

## The cause

`hasLines` in internal/run/follow/copy.go takes any NUL in the first 4 KB for UTF-16, and `copyRest` then waits for the file to be finished. The only warning, in `take`, is for a file whose writer cannot be seen.

## The fix

Leading zeros are no part of a file's text. Logs in UTF-16, with carriage returns, of W3C's format, and of objects without line breaks are followed row by row. An open JSON array is owed after two minutes. See [the design](../following-by-ranges.md).

What it cost: nothing.

## The test

`check/bugs/M5800_follower_ignores_a_log_that_copytruncate_left_a_hole_in.py`, and `TestEachLineCountsOnceInAWorldOfRotationsAndFaults` in internal/run/follow, and `TestPartsGiveTheRowsOfTheWhole` in internal/base/textfile.
