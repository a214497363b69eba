# M5002: A follower counts rows twice if it looks while a growing log is being copied over its earlier copy.

Kind: wrong answer
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "Each row counts once" (docs/loading.md). The manual excepts only "a file that is rewritten with other bytes", and these bytes are the same.

`scp`, `cp` and `curl -o` truncate their target and write it again. The follower had loaded the 1,000 lines of `app.json`. The next copy has those and 100 more, and the follower looks when 600 lines have arrived.
The table ends with 1,700 rows, of which 1,100 differ. Nothing is said. If the copy falls between two looks, the table has 1,100.
It repeated 3 times in 3.

## The cause

`continues` in internal/run/follow/file.go is false for a file that is shorter than its stream, so the part that has arrived becomes a new stream. It is loaded with `--append`. When the file is whole, it continues the old stream again.

## The fix

A file at a known path that is shorter than its stream and begins like it waits (`admitRewritten`). If that lasts for two minutes, its partition is owed. See [the design](../following-by-ranges.md).

What it cost: the new lines of a slow copy come once it has passed the old size.

## The test

`check/bugs/M5002_follower_doubles_a_file_that_is_copied_again.py`, and `TestEachLineCountsOnceInAWorldOfRotationsAndFaults` in internal/run/follow (the step "copy again").
