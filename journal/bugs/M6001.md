# M6001: A follower adds a file again that someone loaded by hand while it was down.

Kind: wrong answer
Status: fixed

## Who found it

The tester of a week's pipeline, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: the follower is down. docs/guarantees.md: "Repeating a load adds no rows". docs/loading.md: "Each row counts once, through restarts".

The follower is down when the day's last Parquet file arrives, so the night waits. The person on call runs `braid load` on the folder. Braid refuses, and asks for `--skip-loaded`. With that flag it loads just the missing file, and the day has its 200 rows.
When the follower starts again, it loads that file too. The day has 300 rows from then on, and jobs give no warning. It repeated 3 times in 3, and once by hand.

## The cause

The cause and fix: as for M6000. A whole file with the bytes of a loaded one, from the very path of that one, is never new.

## The fix

As for M6000. See [the design](../following-by-ranges.md).

What it cost: as for M6000.

## The test

`check/bugs/M6001_follower_adds_a_file_again_that_was_loaded_by_hand.py`, and `TestAFollowerAddsNothingThatAnotherCommandLoadsAtAnyStepOfItsOwnLoad` in internal/serve/service.
