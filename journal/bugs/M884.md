# M884: A namesake that shares a row by chance makes good a failed load

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M630](M630.md) found it. The load of `south/day=D/scans.csv` failed, and `north/day=D/scans.csv` was then loaded. Each had 2,000 rows of its own, drawn from 600 possible ones. Jobs finished without the south.
One shared sampled row counts as a sign of a correction. The sampled rows are those with the lowest hashes, so two files that draw on one small set of rows sample the same ones.

## The fix, in part

The loader notes whether a row comes again while it is in the sample. If one of the failed file does, its rows are no sign, and it needs the same path or the same bytes. With the tester's script, all four jobs then waited.

## What stays open

Files that repeat no row can share rows too, as when each depot lists every product once with a small count. The reproduction in `check/bugs` has such files, and three of its four jobs finished without the south.
Two further rules were weighed, and not built. To ask for nearly the whole sample would refuse the full version of a truncated file, and still accept very small files. To take no rows as a sign would close the bug, but then a correction from another folder would release jobs only if both commands replace the partition.

## What it cost

A correction from another folder no longer releases jobs if the failed file repeats a sampled row. The operator then mends the file where it lies, or runs `braid forgo`. `Fingerprint` has a new optional field in the API, `repeats`. It is not stored, and the disk format is still 4.

## The test

The story "a namesake that draws on the same few rows" in `cmd/braid/owed_test.go`.

## Attempts to break it

On real processes, another tester saw jobs wait whenever the failed file repeated its rows and the other came from another folder, even if that was its true correction. A file that was mended in place released them, and blank lines did not count as repeats.
If only the later file repeated its rows, it still made good the failure, as at c0ecb245, since the stored lists lack that flag. The documents had said "either file", and were corrected.

## How it was closed

[A failed load is a debt of named files](../debts.md). Names and sampled rows pay nothing, so a correction from another folder needs `braid forgo`. The reproduction passes, and `TestWhatASuccessPays` in `internal/ledger/debt_test.go` has the case.
