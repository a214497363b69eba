# C15: `revert` brings back a file that has since been loaded elsewhere, and it counts twice

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 17a: a moved file "is never counted twice". A file was loaded under the wrong day. The operator replaces that day without it, and loads it under the right day, or at the right site, with no flag. If the replacement is then reverted, the file is in both places: 300 rows, with 200 different ids, and every command has exited with 0. The same happens if the rows were replaced at an heir and then loaded again at their first site. It takes a revert within a day of such a correction, so it is rare.

Cause: a load is compared only with the rows that the table has now, and `checkRevert` (ledger/replace.go:455) looks only at later loads in the same partitions of the same site. Fix: have a revert compare the files that it brings back with all loads since the replacement, as `stillNew` does for a commit.

Evidence: reproduced 2 of 2 times with C15_revert_counts_a_file_twice.py.

## The fix

The write that reverts compares the returning files with all that the table has gained since the replacement, loaded or attached, at any site. It refuses if one has the same bytes, or is another site's version of it, and names the drop that would make way.

## What it cost

A revert is refused if an equal file has been loaded since, even on purpose. The old files can then be loaded with `--replace --append`.

## The test

`TestARevertDoesNotBringBackAFileThatIsNowElsewhere`, which failed without the fix.

## Attempts to break it

The random test of [C1](C1.md) reverts among moves and heals, and found no file twice. A revert that races with a first listing did count one twice; see [F16](F16.md).
