# M5208: A watermark lags by a whole load of small files, and not by one file, so a site that has caught up holds jobs.

Kind: other promise
Status: open

## Who found it

The tester of plans and waits, at a97ca6ca.

## How it showed

Other promise. Plain use. docs/waiting.md: the watermark "follows the site's newest rows, less the lateness". docs/streams.md: "It can lag by one file".

Site b catches up with one command that loads 26 hourly CSV files. Its watermark is then 15 minutes before the first row of the first file, 26 hours behind its rows. A job for that day waits, and says that b has not delivered rows which it has. If the last file comes in a load of its own, the job runs. It repeated 3 times in 3.

I saw the same lag after 26 quick loads of one file each, before the table was declared. The last six counted as one, and the watermark had not moved after two minutes. That is wider than the known lag of one file.

## The cause

Inferred, not traced. Small files are packed into one split, and `Stats.Second` is merged from the splits' bounds in internal/base/splitlist/bounds.go, so it falls back on the split's least time.

## The fix

None yet. The finder proposed this. Take the second latest time from the rows, or from each file's bounds, before files are packed.

## The test

`check/bugs/M5208_watermark_lags_by_a_whole_load_of_small_files.py`.
