# M830: A finished overwrite of a whole table holds jobs, if a day also had its own `_SUCCESS`

Kind: broken promise
Status: open

## How it showed, and its cause

A tester of the fixes found it, at 779e06c9. The fix of [M645](M645.md) had caused it. A table had a marker at its top, and a nightly job had added a day with its own. One job then overwrote the table, and left only the marker at the top.
Jobs on that day wait until `braid attach` is repeated, since braid wants as many markers above the day as it had.

## What was tried

Two rules were worked through, and neither was built. One lets a marker with a new version vouch for the files below it. But in a store every empty marker has the same ETag. The other lets a marker vouch for files that are older than it.
Under both, a job that appends another day writes the top marker anew, and so vouches for a day that is half written. That is M645's wrong answer, which is worse than this wait, so its fix stays.

## The test

`check/bugs/testdata/internal/attach/bug_M830_test.go` is expected to fail.
