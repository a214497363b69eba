# M2260: A `--replace` from a new folder takes the rows of several folders

Kind: lost data
Status: fixed

## How it showed, and its cause

It was written down as a limit of [F18](F18.md)'s fix. A partition came from `north/` and `south/`. North's correction was given from `fixed/`, and south's rows went too.
The guard applied only if one of the old folders was among those given.

## The fix

A new file stands for one old file, and a new folder for one old folder ([the design](../matching-replacements.md)).
A new folder still replaces a partition that came from just one, since that is the manual's form of a correction.

## What it cost

Replacing a partition that came from several folders with one folder needs `--drop-unmatched`, unless its files resemble all the old ones.

## The test

`TestAReplacementTakesOutOnlyWhatItMatchesOneToOne` in `internal/ledger`, whose three cases of one depot failed without the fix.
