# M2900: Without a residency rule, every site has each load's least and greatest number and date

Kind: security
Status: open

## How it showed, and its cause

This is what the fix of [M2366](M2366.md) left. Site a loads two account numbers as integers, and both are in the ledger's files at b, as the column's bounds.

## What has been done

These bounds decide whether a job waits, whether it reads expired rows, and whether a column can change its type. [Rounding them](../values-that-leave.md) was designed and not built.
A [residency rule](../../docs/residency.md) keeps them out.

## The test

`check/bugs/M2900_bounds_of_numbers_leave_their_site.py` is expected to fail.
