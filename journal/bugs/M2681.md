# M2681: `--append --skip-loaded` loads a copy of a file of about 30 rows or fewer a second time

Kind: wrong answer
Status: fixed

## Who found it, and how it showed

This is what the fixes of [M2740](M2740.md) and [M2746](M2746.md) left, by their developer's account. It is a regression of [Y4](Y4.md)'s fix.

## The cause

A loaded file now accounts for one offered file only, so that a small file which recurs on a new day is no longer left out. A copy of a small file looks the same, and `--append` says that such files are new.

## The fix

Under both flags, a file that equals a loaded one of its own partition and site is refused, whatever its size. The flags contradict each other there, and the refusal names the remedy for either meaning. A small file that recurs on a new day is still added.

## What it cost

A script with both flags stops if an undated table gets the same small file twice.

## The test

`check/bugs/M2681_small_copy_counts_twice_under_both_flags.py`, which shows the bug without the fix.
