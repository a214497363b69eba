# M5814: With quarantine, two stray quotes set aside 600 good rows as one line, which passes any limit.

Kind: wrong answer
Status: fixed

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Wrong answer. Plain use, with two bad lines. "The limit is for each file, and is 1% by default. Jobs that read such a partition warn with the count" (docs/loading.md).

A tab-separated log has a search that begins with a quote. Some 600 lines later, another column ends with an inch mark. Under `--max-rejects 2` the load exits with 0, takes 150 of the 750 good rows, and says "rejected 1 line".
Jobs warn that the table "lacks 1 rejected line", though it lacks 80% of the file. The rows are in that one line's `text`. If the second quote is in the middle of its field, just the two bad lines are rejected. The default of 1% lets it pass too, as does CSV.
It repeated 5 times in 5.

## The cause

The reader in internal/base/textfile/csv.go joins the lines into one row, finds the wrong number of fields, and gives that the reach `oneRow`. `setAside` in rejects.go rejects all its lines together, and `quota.count` counts them as one.

## The fix

If the inner lines of a bad CSV row would each be a row, only its first line is rejected, and the others are read again. Otherwise each such inner line counts towards the limit.

What it cost: as for M5802.

## The test

`check/bugs/M5814_two_stray_quotes_reject_600_good_rows_as_one_line.py`, and `TestEachLineIsARowOrIsRejected` in internal/base/textfile.
