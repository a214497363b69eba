# M2190: `first` turns -0.0 into 0.0

Kind: wrong answer
Status: open

## How it showed, and its cause

The developer who traced [M2232](M2232.md) found it. The planner computes `first(x)` as `any_value({v: x})`, so that a NULL can be the first.
DuckDB seems to keep a nested value as a sort key, in which both zeros are one. So a `MERGE` probably still loses the sign of a zero inside a list or a struct.

## What has been done

No fix has been tried yet. Its script in `check/bugs` is expected to fail.
