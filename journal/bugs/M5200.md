# M5200: Outside UTC, the watermark of a `TIMESTAMPTZ_NS` column is applied in the job's zone, so an incremental model skips rows for good.

Kind: wrong answer
Status: fixed

## Who found it

The tester of plans and waits, at a97ca6ca.

## How it showed

Wrong answer. Plain use. docs/waiting.md: a job without a bound "reads the rows before the lowest watermark". docs/streams.md: "a site that lags has no rows skipped".

Parquet with zoned times in nanoseconds loads as `TIMESTAMPTZ_NS`. Site b is three hours behind site a. In America/Los_Angeles, `CREATE TABLE model AS FROM clicks` reads up to eight hours past the lowest watermark, while its warning says "the job read no later rows". Once b has caught up, `INSERT ... WHERE ts > (SELECT max(ts) FROM model)` leaves b with 126 of 144 rows. With the same times in microseconds it has all 144. It repeated 3 times in 3.

## The cause

`CutoffAt` in internal/ledger/tabledb/watermark_rows.go adds `+00` only for `TIMESTAMP WITH TIME ZONE`, so DuckDB reads the text in the session's zone. By reading, `WatermarksOf` has the same test for `Local`, and so does `factsOf` in internal/plan/reach/filter.go.

## The fix

`piece.IsInstantType` says which types are instants. The cutoff, the watermark and the planner's reading of partitions' names all use it.

## What it cost, and what is left

Nothing.

## The test

`check/bugs/M5200_watermark_of_nanosecond_times_is_read_in_the_jobs_zone.py`, and `TestInAnyZoneAWithheldRowHoldsItsJobAndNothingElseDoes`.
