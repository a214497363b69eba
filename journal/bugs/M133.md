# M133: An attached partition that has vanished counts as back with its first file

Kind: wrong answer
Status: fixed

## How it showed, and its cause

It is what the fix of [F17](F17.md) left. A day of three files vanished, and was copied back file by file. The waiting job finished with one of them.

## The fix

The attachment remembers how many files and rows the partition had (`Attachment.Had`), and jobs wait until it has as many of either. A partition whose `_SUCCESS` file went with it is whole when that is back, as before.

## What it cost

A field in the attachment's record. If a job has seen such a partition empty, and it is then written anew with fewer files and fewer rows and no marker, `braid attach` must be repeated.

## The test

`TestAVanishedPartitionIsNotBackWithItsFirstFile` in `internal/attach`, seen to fail without the fix.
