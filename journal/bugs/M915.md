# M915: A day that had several marked folders holds jobs once it is written again under one marker

Kind: broken promise
Status: no bug

## How it showed, and its cause

A tester who attacked the fixes of [M833](M833.md) and [M834](M834.md) found two such reruns. Both gave the right sum at c0ecb245, and waited already before those two fixes, after those of [M645](M645.md) and [M646](M646.md). They are kin of [M830](M830.md).
A marked day had a marked folder of late rows inside it, and was written again without that folder, whose marker is still awaited.
A day whose regions each had a marker vanished, and came back with one marker for the day and a row fewer. Its rows are still counted, since the old markers are not back.

## What was tried

No fix was tried, since it was found after the round's last fixes. The first looks just like a rerun whose second folder is still to come.

## Why it is no bug

These list just as [M833](M833.md) does, which must wait. The wait follows [the rule for attached rows](../attached-rows.md), and names `braid attach`.

## The test

[The reproduction](../../check/bugs/M915_rerun_under_one_marker_holds_jobs.py) demands the wait, and the right sums after that remedy.
