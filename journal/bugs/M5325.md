# M5325: A Flight SQL parameter loses the nanoseconds of a time of day.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use, but rare. "Flight SQL gives DuckDB's Arrow types, and takes writes" (promise 39e).

A `time64[ns]` of 01:02:03.123456789 is stored in a `TIME_NS` column as 01:02:03.123456. A timestamp keeps its nanoseconds. It repeated 3 times in 3.

## The cause

`castTypes` in `internal/serve/flight/parameters.go` casts every `TIME64` to `TIME`.

## The fix

A time that has nanoseconds is written as a `TIME_NS`, as such a timestamp is.

## What it cost

Nothing.

## The test

`check/bugs/M5325_flight_parameter_loses_a_times_nanoseconds.py`. Also `parameters` in Flight's `testdata/with_adbc.py`.
