# M2227: Flight SQL gives a wrong value for an interval of over 2,562,047 hours

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients found it, by comparing 24 kinds of column through Flight SQL with their values in DuckDB.

## How it showed

`SELECT to_seconds(sum(seconds))` over 100,000 journeys of 30 hours is 3,000,000 hours. Through Flight SQL it arrives as -2,124,096 hours, with no error or warning.
It takes no fault, and showed every time.

## The promise

A finished job gives DuckDB's answer (promise 1), also through Flight SQL (39e). A `HUGEINT` that Arrow cannot hold is an error, by docs/clients.md.

## The cause

Arrow holds the time of an interval as 64 bits of nanoseconds, and DuckDB as microseconds. The conversion that `spoolArrow` in `internal/kernel/export_arrow.go` borrows from DuckDB wraps around.
`notInArrow`, which lists the types that DuckDB would give with a loss, lacks this case.

## The proposed fix

Fail the result if an interval's time does not fit, also inside a nested type, and advise `epoch(x)` or a cast to text. The script also accepts whole days that are moved into the field for days.

## The fix

The result fails, and names the column, if an interval at any depth has 2,562,047 hours or more.

## What it cost

Such a column is also cast to text on its way out. A string in the same struct that looks like such a time fails the result too.

## The test

`check/bugs/M2227_flight_wraps_a_long_interval.py`, which shows the bug without the fix.
