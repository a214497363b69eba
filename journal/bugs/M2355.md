# M2355: Under `--seal-by`, a job on a range of batches does not wait for those that nobody has begun

Kind: wrong answer
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L8.
Only batch 1 is sealed. A job on `batch BETWEEN 1 AND 9` finishes with its rows and no warning, while one that lists the nine waits. [M342](M342.md) tries only the filter's own constants, so a range or a pattern names no partition.

## What has been done

No fix has been tried yet. A closed range of integers could be spelled out, as one of dates is. For a pattern or an open range, nothing tells which values will ever exist.

## The test

`check/bugs/M2355_range_of_numbers_names_no_seal.py` is expected to fail.
