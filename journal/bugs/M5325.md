# M5325: A Flight SQL parameter loses the nanoseconds of a time of day.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use, but rare. "Flight SQL gives DuckDB's Arrow types, and takes writes" (promise 39e).

A `time64[ns]` of 01:02:03.123456789 is stored in a `TIME_NS` column as 01:02:03.123456. A timestamp keeps its nanoseconds. It repeated 3 times in 3.

## The cause

`castTypes` in `internal/serve/flight/parameters.go` casts every `TIME64` to `TIME`.

## The fix

None yet. The finder proposed this. Use `TIME_NS` for that unit, or refuse the value as for a duration.

## The test

`check/bugs/M5325_flight_parameter_loses_a_times_nanoseconds.py`.
