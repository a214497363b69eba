# M200: A log that is rotated while its folder is listed loses the rotated rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An attempt on [M142](M142.md) found it. A writer added a row to `today.csv` four times a second, and every two seconds renamed it and began another. Of 22 jobs on a real node, 7 finished without the rows of the latest rotated file.
Once a file had changed twice running, a listing took each changed file as the next listing saw it, but not the files that had come meanwhile. So it had the new, short `today.csv`, and not the old one under its new name.

## The fix

A file is taken as it was last seen only if it has grown, and no file has come since the listing before. Otherwise the location is listed again. The same writer then gave no wrong answer in 9 jobs, nor in 20 when it rotated every eight seconds.

A listing has only sizes to go by. So beside a growing log, a file that is replaced by a larger one counted as grown, which is [M401](M401.md).

## What it cost

Jobs wait, and say why, while each listing finds both a grown file and a new one, or a file that was rewritten and is no longer than before. With a rotation every two seconds, the slowest job took 32 s on busy cores.

## The test

`TestAListingThatMetASwapIsNotTaken` in `internal/run/attach`. Its cases of a rotated log, and of a rewrite beside a growing file, failed without the fix.

## Attempts to break it

**An independent reader broke the rule that it rests on:** see [M281](M281.md). After that fix, a log on a real node grew four times a second. With a rotation every five seconds, 16 jobs were right, and the slowest took 17 s.
With a new file beside it every 0.75 s, 17 were right, and the slowest took 17 s (10 s before that fix). At ten rows a second, on busy cores, some jobs still waited after 25 s, because the log changed between its listing and its reading.
