# M2355: Under `--seal-by`, a job on a range of batches does not wait for those that nobody has begun

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L8.
Only batch 1 is sealed. A job on `batch BETWEEN 1 AND 9` finishes with its rows and no warning, while one that lists the nine waits. [M342](M342.md) tries only the filter's own constants, so a range or a pattern names no partition.

## The fix

A range with two ends names each whole number in it, up to 10,000 (`plan/reach/named.go`). That holds for a column with one begun value, or with two that follow each other, unless its numbers spell dates.
A pattern, an open range and a range of scattered ids remain a limit: nothing tells which of their values will ever exist.

## What it cost

A job whose range ends beyond the last batch that will ever come waits until those numbers are sealed.

## The test

`check/bugs/M2355_range_of_numbers_names_no_seal.py`, which showed the bug before the fix. See also `TestARangeOfACounterNamesEachOfItsNumbers`.
