# M1341: A killed load of over 4,096 files is not paid by its repeat once another file has come

Kind: needless wait
Status: fixed

## How it showed, and its cause

An independent tester (a model) killed a load of 4,200 files of one day, added a file, and ran the same command. That loaded all 4,201, and jobs went on waiting for `braid forgo`.
A debt that is too large to list keeps a digest of the partition's files, and only an equal set paid it. So a cron job on a folder that keeps growing never recovered from a kill.

## The fix

The loader lists files by the time of their inode's last change. A success adds them to its digest from the oldest on, and every sum on the way may pay.
An equal sum proves that it has loaded the whole of the earlier set, so a wrong clock can only leave a debt unpaid. The sums are made only if some debt needs them.

It still takes `braid forgo` if a file of such a set has left, even one that was loaded, or if one is changed after a new one has come.

## The test

[The reproduction](../../check/bugs/M1341_large_killed_load_is_not_paid_once_a_file_has_come.py) fails without the fix. `TestWhatASuccessPays` has the case, and its twin in which a file is missing.
