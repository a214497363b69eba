# M2358: Corruption in an Iceberg or Delta file without checksums changes answers if it comes before the first read

Kind: wrong answer
Status: a limit

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L12.
One bit of a Delta table's data file is flipped before the table is attached. A job gives another sum, with exit code 0. [B8](B8.md) mended the cases in which braid has read the file before, or its pages have CRCs.

## Why no fix is possible

Neither the log, the file nor the folder records what the bytes were. The damaged file is valid, agrees with its statistics, and could have been committed as it is. So no reader can tell it from a sound one.

## The test

`check/bugs/M2358_rot_before_the_first_read_changes_the_answer.py` is expected to fail.
