# M5906: Under `--duplicates skip`, a follower counts a resent batch twice if it looks while the copy is being written.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "If a shipper may send a batch twice, add `--duplicates skip`, which passes over a file that has the bytes of another in its partition", and for a follower "each row counts once" (docs/loading.md).

A batch of 2,000 lines is loaded. It is sent again under another name, and the follower looks when half of it has arrived. The two files end with equal bytes, and the table has 4,000 rows. If the follower first sees the copy whole, it has 2,000. It repeated 3 times in 3.
If it was the original that the follower saw in two pieces, a small copy was doubled too. With a first piece of 1,090 bytes, the follower exited with "begins with all 1090 bytes of a file".

## The cause

`specsOf` in internal/run/follow/follow.go has the site compare each round's piece, and not the file, and turns the flag off for later pieces.

## The fix

Under `--duplicates skip` the follower compares a new text file with its partition's streams. It passes over an equal one, and lets one wait that may yet become equal. The site judges only whole, finished files. See [the design](../following-by-ranges.md).

What it cost: a small file that begins like another waits for a minute.

## The test

`check/bugs/M5906_follower_loads_a_duplicate_that_it_saw_in_two_pieces.py`, and `TestADuplicateIsSkippedThoughItIsSeenInPieces` in internal/run/follow.
