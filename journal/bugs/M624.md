# M624: Loading just the good file makes good a failed load whose bad file has the same name in a sibling folder

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it. A load of `north/day=D/scans.csv` and `south/day=D/scans.csv` failed on a row of the south. Once the north alone was loaded, jobs finished without the south, and a seal passed.
A failure knows a file by its partition and its name there, so that a mended copy may come from any folder. It kept a set of those, in which the two files were one.

## The fix

A failure keeps each name as often as it had it, and later loads must bring as many files of that name, from different paths. [M623](M623.md) mends the related case in which the north was loaded first.

## What it cost

A failure with namesakes that an earlier release recorded still has the name once. If it had over 32 names, only its bytes or a repeat of its command make it good.

## The test

The story "the good file beside its namesake" of `TestAFailedLoadOwesThePartitionsOfItsNewFilesAndNoOthers` in `cmd/braid`, which was seen to fail without the fix. The tester's case was played again, and the job waited.

## Attempts to break it

Another tester loaded the north, and then a mended south from a third folder, on real nodes. That released the job, with all the rows.
But `a.csv` beside a half-written `a.csv.gz` now counts twice, so a load of `a.csv` by name leaves jobs held, as it did not before (M801).
