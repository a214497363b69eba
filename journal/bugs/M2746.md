# M2746: `--append --skip-loaded` adds a small file's copy or hard link beside its original, and a renamed Parquet file of 100,000 sorted rows.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

A script has `--append --skip-loaded`.

- A loaded file of ten rows gets a copy beside it: a hard link, a copy in `archive/`, or the compressed file that a rotation has written before it removes the plain one. The load exits with 0, and the rows count twice.
- A Parquet file of 100,000 rows, whose first 2,048 are alike, is taken for a small one. Its folder is renamed and gains a file, as in M2740, and the table then has 200,001 rows.

It showed on every run. It is a regression: 66e960da does the right thing.

## The promise

docs/reloading.md says that `--skip-loaded` means that the table has the file already. Only small files may be equal by chance, and a hard link never is.

## The cause

`judgeEqual` in internal/ledger/offer_known.go appends every equal file for which `hasManyRows` is false. Its case for `SkipLoaded` comes before the look at the inode, so that adding `--skip-loaded` turns that guard off. `hasManyRows` appears to go by the sample of distinct rows, and not by the file's size.

## The fix

`judgeEqual` refuses a file that has a loaded one's inode, also with `--skip-loaded`. A Parquet file with more rows than are sampled counts as large (`isLarge`).

## What it cost, and what is left

A copy of a small file has another inode, so `--append` still adds it. It cannot be told from a file that recurs, for which that flag is given.

## The test

`check/bugs/M2746_copy_beside_its_original_counts_twice.py`.
