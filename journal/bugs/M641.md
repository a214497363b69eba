# M641: A half-written file whose name begins with _ and has = in it is read

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it, at c0ecb245. `_scans_day=2027-01-05.csv`, cut inside a value, counted in jobs on an attached folder, and was loaded. `load.IsHidden` exempted every name with `=`, which was meant for the folders of partitions such as `_zone=eu`.

## The fix

The exemption is for folders only, in loads and in the listings of folders and stores.

## What it cost

Such files were read before, and are now passed over as the documents say, also in a table that is attached already.

## The test

`TestAHiddenFileIsPassedOverThoughItsNameHasAnEqualsSign` in `internal/run/attach`, which failed before the fix. The tester's script was run again, and was right.

## Attempts to break it

An independent tester put `_a=1.csv` into a folder `_z=eu` on a real node. An attachment and two loads read the folder and passed over the file.
If an earlier release had listed such a file in a partition with a `_SUCCESS`, jobs take it for lost after the upgrade, and wait ([M924](M924.md), open).
