# M910: An attached file that is cut to nothing hides the loss of its rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M832](M832.md) found it. One of a marked day's two files was cut to no bytes, as by an export that failed, and a job finished without its rows. So it did at c0ecb245.
If none of the new files has a column, `readCopies` in `attach/read.go` returns before it marks them as empty, so they count as files with rows.
A gzip of no bytes also passes when it is read together with a sound file, since `emptied` takes any file with a size for one with a header. That form held jobs between the fixes of [M647](M647.md) and M832.

## What was tried

No fix was tried, since it was found after the round's last fixes. Such files should be marked as empty, and `emptied` should be told whether a file had a header.

## The fix

By [the rule for attached rows](../attached-rows.md), a file without rows accounts for nothing. Files without any column are now marked as empty too.

## The test

[The reproduction](../../check/bugs/M910_file_cut_to_nothing_hides_its_loss.py), and `TestAMarkedDayDoesNotLoseRowsUnseen` in `internal/run/attach`.
