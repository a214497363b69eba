# F15: Values are rounded on the way into `FLOAT`, a list or a `DECIMAL`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/files.md says that a value "that would change is refused, in text and in Parquet alike". Four loads exit with 0 and change one. A CSV's 123456789 becomes 123456792 when the same load has a Parquet file with that column as `FLOAT`. It also does in a table's `FLOAT` column, if the file's first 20,480 rows have NULL there. A CSV's `[9007199254740993]` is rounded in a `DOUBLE[]`. Parquet text `12345678901234567.891` is cut by `--type x=DECIMAL(20,2)`, which no flag should allow. The first two are the likely ones.

`FLOAT` is checked with `fitsDouble` (textfile/target.go:134). `parseChanges` compares in `DOUBLE`, and does not check a cast to it (kernel/lossless.go:76). Check `FLOAT` at its own precision, and compare such text exactly.

Reproduced 3 of 3 times with F15_values_rounded_on_the_way_in.py.

## The fix

Text is checked against a `FLOAT` at that type's precision, and a column that is `FLOAT` in only some files of a load becomes `DOUBLE`. For text that only DuckDB reads, in Parquet or inside a CSV field's
list, the digits of each part were counted in SQL by the same rules, until [M350](M350.md) and [M352](M352.md) gave that text to `textfile` itself.

## What it cost

Nested numbers in CSV, and Parquet text that is cast to a number, convert more slowly. That was not measured.

## The test

`TestDigitsAreCountedAtTheTypesOwnPrecision` in `internal/run/load`, which failed without the fix.

## Attempts to break it

123456789 was loaded into a `FLOAT` and a `FLOAT[]` from JSON and from Parquet, and so were 1e-60 and 1e400. The column was widened, or the load refused. No value changed.
