# M2365: Jobs wait for as long as an attached log keeps changing between its listing and its reading

Kind: crash or hang
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L26.
A file is read only in the version that was listed, and a changed one has the location listed again ([M200](M200.md)). The script's store adds a row before each read. After five reads the job still waits, and it finishes once the log rests.

## The fix

A node that finds a text file longer than it was listed notes the hash of its first lines, and the location is listed again. If the file has grown again and still begins with those lines, it was neither rotated nor replaced around that listing.
It is then read as far as the end of the line that has its last listed byte (`attach/growing.go`). A header alone is no proof, since a log's successor has the same.

A file that is being copied into a folder grows in just that way, and used to hold jobs until it was whole. At first one in a folder was read once it had grown for 10 s. A tester then got 25,105 of a slow copy's 59,914 rows, with no warning. A wait is better than that, so the rule now holds only for objects, which are always whole.

Two other designs were weighed, and not built. Reading the listed number of bytes without proof would cut a replaced file short. Taking the newest version and listing once more would wait wherever other files keep arriving.

While folders were included, on two real nodes, a writer added 101 bytes every 2 ms, mostly ending within a row, and rotated its log every 25 s. All 15 jobs had every row from before their start, once and whole. Four took 11 s, and the rest half a second.

## What it cost

**A log in a folder that never rests still holds jobs,** since nothing tells it from a copy. `--exclude` leaves it out.
A compressed or Parquet file that changes before every read still holds jobs.

## The test

`TestAChangedFileIsReadOnlyIfItHasBeenOnlyAppendedTo` and `TestALogThatGrowsBeforeEveryReadCountsInWholeRowsAndMayBeRotated` in `run/attach`, and `check/bugs/M2365_log_that_keeps_changing_holds_jobs.py`, which failed without the fix.
