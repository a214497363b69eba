# M1125: An INT96 out of range gave a stack trace without the file's name

Kind: crash
Status: fixed

## How it showed, and its cause

DuckDB 2.0.0 failed an assertion on it. Braid took that for a crash of its child, so it named no file, and jobs on an attached folder waited.

## The fix

DuckDB 2.0.1 gives an ordinary error, which mends this file by itself. Any other failed assertion while a user's file is read is put down to that file, without the stack.
A job on a Delta or Iceberg table names the file that has such an `INT96`.
The options are in [types-on-the-way-in.md](../types-on-the-way-in.md).

## The test

`TestAFileOnWhichDuckDBFailsAnAssertionIsNamedAndRefused` in `kernel`, with a made-up message since no such file is known for 2.0.1; `TestWhatAnAttachedFileSaysOfItsValuesIsHeeded` in `run/attach`.
