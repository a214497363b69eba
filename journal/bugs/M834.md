# M834: A finished rerun of a day with fewer rows holds jobs for good

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the fixes found it, at 779e06c9. The fix of [M645](M645.md) had caused it. Each region of a day had its own marker. The day was removed, a job ran, and all regions came back with their markers and fewer rows. Jobs waited, since only the rows of a date with several markers were counted.

## The fix

The record of [M833](M833.md) also holds the folders of a vanished partition or date, if all its files had markers and all those have gone. Once they are all back, its rows are no longer counted.

## What it cost

Such a date now waits for all its markers, even if as many rows are back. The record holds 2,000 folders of vanished dates, some 20 kB, the latest first. Beyond that rows are counted as before. So they are for a day that vanishes before the first listing after an upgrade, since earlier releases did not record where its markers lay.

## The test

`TestAVanishedDayIsBackWithAllItsMarkersThoughItHasFewerRows` in `internal/run/attach`, which failed before the fix. The tester's script was run again, and was right.

## Attempts to break it

On a real node, another tester brought a vanished day back region by region. Jobs waited while a region or its marker was missing, and then gave the right sum. So they did with as many rows under one marker for the day, but not with fewer ([M915](M915.md)).
Markers that are copied back before their files now end the wait, as they did at c0ecb245 ([M911](M911.md)). The limit of 2,000 folders was not tried.

This fix has since been replaced by [the rule for attached rows](../attached-rows.md).
