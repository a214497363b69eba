# M2740: A small file that `--append --skip-loaded` passed over in a renamed folder is loaded a second time once another file comes beside it.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

A nightly script has `--append --skip-loaded`, as docs/reloading.md advises. A folder with a file of ten rows is renamed, and the next run passes over the file. Then a new file comes into that folder. The same command now exits with 0 and loads both, so the ten rows count twice. The same happens to a small file that another site has loaded. With `--skip-loaded` alone, the script that worked yesterday is refused. It showed on every run. It is a regression: 66e960da does the right thing.

## The promise

`--skip-loaded` says that the table has the file already, and docs/reloading.md says to keep it in the script for a moved folder.

## The cause

`loadedElsewhere` in internal/ledger/offer_known.go does not pass over a file of at most 30 rows if its partition has any new file. `judgeEqual` then takes it for new, because of `--append`. Nothing records that an earlier run took it for the loaded one.

## The fix

`loadedElsewhere` passes over a small file that has the loaded file's inode and modification time, whatever else its partition has.

## What it cost, and what is left

A small file that was copied, or that another site loaded, has another inode. Beside a new file it cannot be told from one that recurs every night ([Y4](Y4.md)), so `--append` still adds it, and `--skip-loaded` alone refuses it.

## The test

`check/bugs/M2740_skipped_file_is_doubled_when_a_neighbour_comes.py`.
