# M831: Joined Parquet files load as no rows if the last is empty

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the fixes found it on real processes. The fix of [M659](M659.md) looked only after the last page, and passed over a footer that names none.

## The fix

Such a file is searched from its start.

## What it cost

Nothing.

## The test

A case of `TestParquetFilesThatWereJoinedEndToEndAreRefused` in `internal/run/load`. It failed without the fix. The tester's script then passed.

## Attempts to break it

On real processes, another tester loaded four kinds of empty file from PyArrow and DuckDB, and all were taken. Eight ways of joining them with each other or with a file of one row were all refused.
