# M133: An attached partition that has vanished counts as back with its first file

Kind: wrong answer
Status: fixed

## How it showed, and its cause

It is what the fix of [F17](F17.md) left. A day of three files vanished, and was copied back file by file. The waiting job finished with one of them.

## The fix

The attachment remembers how many rows the partition had (`Attachment.Had`), and jobs wait until it has as many. A partition whose `_SUCCESS` file went with it is whole when that is back, as before.

## What it cost

A field in the attachment's record. If a job has seen such a partition empty, and it is then written anew with fewer rows and no marker, `braid attach` must be repeated.

## The test

`TestAVanishedPartitionIsNotBackWithItsFirstFile` in `internal/run/attach`, seen to fail without the fix.

## Attempts to break it

On real processes, a day of two labels and four files came back one label and one file at a time, through a restart of its site and a second vanishing. Jobs waited throughout, and those on another day did not. A later correction held none.
But a last file that was still empty let a job finish: see [M264](M264.md).

This fix has since been replaced by [the rule for attached rows](../attached-rows.md).
