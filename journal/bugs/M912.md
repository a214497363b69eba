# M912: A day that lost a file and is written anew holds jobs, if it has the same empty file as before

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M835](M835.md) found it; that fix caused it, and c0ecb245 gave the right sum. A marked day had a file with only a header, and lost one of its two others, which a listing saw.
It was then written anew, whole, with that empty file and one other. Jobs still waited. The empty file now counts as one that has stayed, so `thinned` in `attach/vanished.go` wants as many files as before.

## What was tried

No fix was tried, since it was found after the round's last fixes. M835's fix stays, since that was a wrong answer. An empty file should count as having stayed only where no file with rows is new.

## The fix

The third clause of [the rule for attached rows](../attached-rows.md) goes by new versions and new bytes, and counts no files.

## The test

[The reproduction](../../check/bugs/M912_rerun_with_the_same_empty_file_holds_jobs.py).
