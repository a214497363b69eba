# M2350: Without a seal, a job finishes with part of a day whose other files have not been offered yet

Kind: wrong answer
Status: a limit

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L1 and L5.
A site loads a day in two commands. A job between them gives 1 of the day's 11, with no warning. The same holds for a writer that rests between two attached files, and for a site's first load at an unusual hour.

## Why no fix is possible

Before the second command, the cluster's state is the same as on a day that has only the first. Any rule that holds this job holds every job on every day, until someone says that the day is complete. That statement is a seal, and the control shows that it closes the gap.

## What has narrowed it

Since [M3421](M3421.md), a date stays open at a site that has brought it, or the date before it, in three deliveries or more. What remains is a site that uses two, a stream's first two, and one that replaces a growing file. A [watermark](../watermarks.md) closes those too.

## The test

`check/bugs/M2350_half_loaded_day_counts_as_whole.py` is expected to fail.
