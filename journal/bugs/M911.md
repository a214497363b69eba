# M911: A vanished day's markers end the wait when they are copied back before its files

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M834](M834.md) found it. A day with two marked regions vanished, and was put back with each `_SUCCESS` before the files beside it, which is the order of their names.
A job finished while the second region had only its marker, or only one of its two files. Once all the markers are back, the rows are no longer counted.
c0ecb245 gave the same answer, and so does a day with one marker. Between the fixes of [M645](M645.md) and M834, a day with several waited.

## What was tried

No fix was tried, since it was found after the round's last fixes. It looks like M834's finished rerun with fewer rows, except perhaps by the files' times.

## The fix

By [the rule for attached rows](../attached-rows.md), a marker vouches only for files that are no newer than it, and only if one has new bytes.

## The test

[The reproduction](../../check/bugs/M911_markers_that_are_back_first_end_the_wait.py).
