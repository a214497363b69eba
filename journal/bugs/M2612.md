# M2612: A cast to TIMESTAMP drops PM

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The developer who guarded the clients' parameters found it. `'2027-01-05 03:00:00 PM'::TIMESTAMP` gave 3 in the morning, since DuckDB takes the last word for a zone's name, which that type ignores. `BC` went the same way.

## The fix

Such a cast now fails, and `TRY_CAST` gives NULL, as both do for a `TIMESTAMPTZ`. A query that casts such a literal is refused. A text column that DuckDB casts without being told to is not checked.

## What it cost

A written cast of a text column to a timestamp took 0.38 s for 0.14 s, on 2 million rows.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `cast-drops-pm`.
