# M3332: A Postgres write that waits for its columns now rounds `$1::VARCHAR`, which it used to refuse

Kind: wrong answer
Status: fixed

## Who found it

The tester of the last fixes.

## How it showed

A table is declared and has no load. `CREATE TABLE counted AS SELECT count(*) FROM t WHERE price = $1::VARCHAR` is sent with `0.251`, and waits. The load brings a `DECIMAL(10, 2)` of 0.25, which the write counts and stores.
Sent after the load, it is refused. It showed in every run. It is a regression: dfaaaf3e refuses it both times. SQLAlchemy adds that cast by itself to a string.
[M3244](M3244.md) names it as a cost, but that bug was only a refusal, and was about queries.

## The promise

A string with a fraction is compared exactly, or refused (docs/clients.md).

## The cause

`withoutTypedStrings` (pgwire/literals.go), the fix of M3244, passes a string that is cast to text, and relies on the check after the job. A write has no such check.

## The fix

A cast to text passes only in a query, which is checked after its job.

## What it cost

A write with such a text is refused until its input's columns are known, as it was before the fix of M3244.

## The test

`check/bugs/M3332_waiting_write_rounds_a_string_that_is_cast_to_text.py` shows the bug without the fix.
