# M1123: Parquet in Spark's old calendar was read with shifted dates

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A file from Spark's `LEGACY` rebase mode gave `1000-01-06` for `1000-01-01`. Its footer says so, and neither DuckDB nor braid read that.

## The fix

A file whose notes show the old calendar is refused by name, if it has a value that would shift, at any depth. That holds for `load`, for `attach`, and for a job on a Delta or Iceberg table.
The options are in [types-on-the-way-in.md](../types-on-the-way-in.md).

## The test

`TestAFileInTheOldCalendarIsRefusedIfAValueWouldShift` in `run/load`; `TestWhatAnAttachedFileSaysOfItsValuesIsHeeded` in `run/attach`. The files imitate Spark's and Hive's notes; neither was run for this.
