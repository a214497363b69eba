# M2681: `--append --skip-loaded` loads a copy of a file of about 30 rows or fewer a second time

Kind: wrong answer
Status: open

## Who found it, and how it showed

This is what the fixes of [M2740](M2740.md) and [M2746](M2746.md) left, by their developer's account. It is a regression of [Y4](Y4.md)'s fix.

## The cause

A loaded file now accounts for one offered file only, so that a small file which recurs on a new day is no longer left out. A copy of a small file looks the same, and `--append` says that such files are new.

## What has been done

Renames and hard links are told apart by their inodes. Nothing has been tried for copies. Y4's fix stays, since it left out rows under `--skip-loaded` alone, and this takes both flags.
`check/bugs/M2681_small_copy_counts_twice_under_both_flags.py` is expected to fail.
