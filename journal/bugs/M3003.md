# M3003: `due - $1` fails for a date column if the untyped parameter has a time of day and an offset

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

With `2027-01-02T10:00:00+02:00`, the query fails with "Could not choose a best candidate function". With midnight it answers. It showed in every run. This is a regression, and a81cffc7 answers both.

## The promise

The Postgres clients work, with their parameters (docs/clients.md).

## The cause

Since the fix of [M2836](M2836.md), `Kind.For` (pgwire/value/literal.go) writes such a value as a bare string. DuckDB cannot choose an operator for `DATE - 'text'`.

## The fix

A date that is an argument of a function or an operator keeps its cast.

## What it cost

Nothing.

## The test

`check/bugs/M3003_date_minus_a_parameter_with_a_time_fails.py` plays it on real processes.
