# F19: A download as JSON lines rounds the numbers in a JSON column

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 39 says that JSON lines keep the same promises, and 39a that they are valid JSON. A loaded column of mixed values is `JSON`, and holds `{"amount":12345678901234567.89}`. CSV gives that. JSON lines give 12345678901234568.0, with exit code 0. The loader refuses the same rounding on the way in. Also, an infinite number in a `VARIANT` is written bare, which is not JSON. Both need unusual values.

DuckDB's `COPY … (FORMAT json)` parses and prints the column again (kernel/export.go:110), and `mayHoldFloats` does not know `VARIANT` (kernel/export_json.go:18). Put a JSON column's text into the line as it is, and add that type.

Reproduced 3 of 3 times with F19_json_lines_change_values.py.

## The fix

A value of the type JSON, at any depth, is given to DuckDB as text in a wrapper, which is taken off the written line (`kernel/export_json.go`). So is a `VARIANT`.

## What it cost

One more pass over a download that has JSON.

## The test

`TestJSONValuesAreExportedWithAllTheirDigits` in `kernel`, which failed without the fix.

## Attempts to break it

An independent reader downloaded twenty values from a real node, and parsed each line strictly: JSON in lists, arrays, structs, unions and as a map's key, `1e400`, lenient NaNs, wide decimals and integers.
All were valid, and one was rounded: a decimal in a `VARIANT`. That was [M145](M145.md).
