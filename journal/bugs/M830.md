# M830: A finished overwrite of a whole table holds jobs, if a day also had its own `_SUCCESS`

Kind: broken promise
Status: no bug

## How it showed, and its cause

A tester of the fixes found it, at 779e06c9. The fix of [M645](M645.md) had caused it. A table had a marker at its top, and a nightly job had added a day with its own. One job then overwrote the table, and left only the marker at the top.
Jobs on that day wait until `braid attach` is repeated, since braid wants as many markers above the day as it had.

## What was tried

Two rules were worked through, and neither was built. One lets a marker with a new version vouch for the files below it. But in a store every empty marker has the same ETag. The other lets a marker vouch for files that are older than it.
Under both, a job that appends another day writes the top marker anew, and so vouches for a day that is half written. That is M645's wrong answer, which is worse than this wait, so its fix stays.

## Why it is no bug

This lists just as M645 does, which must wait. The wait follows [the rule for attached rows](../attached-rows.md), and names `braid attach`.

## The test

`TestAnOverwriteThatLeavesOnlyTheMarkerAtTheTopWaitsForTheUser` in `internal/run/attach` demands the wait, and that the remedy works.
