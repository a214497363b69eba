# M5804: A follower applies `--max-rejects` to each round's new lines, and not to the file.

Kind: other promise
Status: fixed

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Other promise. Plain use. "The limit is for each file, and is 1% by default" (docs/loading.md).

A stack trace of three lines reaches a log of 10,053, which is 0.03%. A plain load takes that file. The follower exits with "3 of the file's 53 rows are bad", and jobs wait. So in a round of up to 100 lines, any two bad ones stop the night.
The other way round, it took six bad lines under `--max-rejects 2`, one in each round, though a plain load refuses that file. A quiet log can so have nothing but bad lines.
The reader's doubts also go by the copy alone. In one run a follower exited on a line with `\\` inside quotes, though an earlier line of that file had shown that quotes are doubled.
It repeated 4 times in 4.

## The cause

`quota.count` in internal/base/textfile/rejects.go sees only the follower's copy. `Original.LinesBefore` is passed on for the line numbers, but not for the limit.

## The fix

The stream counts its lines and its rejected lines, and each copy's reader begins from those. It also remembers that quotes are doubled. See [the design](../following-by-ranges.md).

What it cost: a follower's copies are converted by the follower, even in a shared folder. A crash just after a commit may leave that batch's bad lines uncounted.

## The test

`check/bugs/M5804_follower_applies_the_limit_on_bad_lines_to_each_round.py`, and `TestTheLimitGoesOnFromAFilesEarlierLines` in internal/base/textfile.
