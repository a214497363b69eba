# R14: Sites with different DuckDBs work together

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A reviewer found it, at 571efa79. It is the same bug as [M1100](M1100.md).

Only the wire version kept releases apart.

## The fix

See [M1100](M1100.md).

## What it cost

See [M1100](M1100.md).

## The test

`check/bugs/M1100_*.py`.
