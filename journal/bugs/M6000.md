# M6000: A follower adds a day once more after it has been corrected with `--replace`.

Kind: wrong answer
Status: fixed

## Who found it

The tester of a week's pipeline, at a97ca6ca.

## How it showed

Wrong answer. Plain use. docs/reloading.md: `--replace` "atomically replaces this site's rows of that partition", and "Always use `--replace` for corrections". docs/loading.md: "Each row counts once".

A follower loads a folder of Parquet files. A job writes yesterday's file again, with 100 rows and 200 cents, and runs `braid load --replace` on that folder. In its next round the follower loads the same file. The day then has 200 rows and 400 cents, and jobs give no warning.
If the follower looks first, the day is right. It looks every 30 s, so a script that writes and then replaces nearly always loses. The follower's log even says "by --append, took as new 1 file that the table may have had".
The manual does say that a rewritten file counts as new rows. It gives no way to correct a followed folder, and stopping the follower for the correction should not help (see M6001). It repeated 3 times in 3, and once by hand.

## The cause

`internal/run/follow/follow.go` loads every batch of new bytes with `Append`, so the site's check for known files is overruled.

## The fix

Before each copy and each load, the follower asks which files other commands have loaded from that path or with that first row, and skips the bytes that those have. The site refuses a part if such a file has come since the question, at its beginning and at its commit (tabledb/followed.go). See [the design](../following-by-ranges.md).

What it cost: three more reads of the site's log for each round that loads.

## The test

`check/bugs/M6000_follower_doubles_a_day_that_was_corrected_with_replace.py`, and `TestAFollowerAddsNothingThatAnotherCommandLoadsAtAnyStepOfItsOwnLoad` in internal/serve/service.
