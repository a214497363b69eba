# M3044: With `--writer-zone`, a Delta partition of the hour that repeats in autumn is read an hour late

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to jobs and waiting.

## How it showed

A log that imitates Spark's in Berlin has the partition time `2026-10-25 02:00:00`, for the instant 00:00 UTC. Attached with `--writer-zone Europe/Berlin`, the column reads 01:00 UTC, with no warning.
In America/New_York the repeated hour is read as its first instant. It showed in every run. Spark itself was not run; Java's `atZone` is documented to take the first instant in every zone.

## The promise

A job gets the rows that Delta's own library does, or the table is refused (promise 40b).

## The cause

`withOffset` (source/lake/delta_zone.go), from the fix of [M2527](M2527.md), uses `time.ParseInLocation`. Go leaves the choice open for a time that occurs twice, and east of Greenwich it takes the second.

## The fix

`withOffset` takes the first instant.

## What it cost

Nothing that was measured.

## The test

`check/bugs/M3044_delta_partition_of_the_repeated_hour_is_shifted.py`, which shows the bug without the fix.
