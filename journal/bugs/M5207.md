# M5207: An incremental model over two tables with watermarks skips the slower table's rows for good.

Kind: wrong answer
Status: fixed

## Who found it

The tester of plans and waits, at a97ca6ca.

## How it showed

Wrong answer. Plain use. docs/streams.md: `ts > (SELECT max(ts) FROM {{ this }})` "reads only the rows before the lowest watermark. So a site that lags has no rows skipped".

The model is `web UNION ALL app`, and both tables have a watermark on `ts`. Site b is three hours behind in `app` alone. The first run takes `web` up to 04:00 and `app` up to 01:00. After b has caught up, the second run asks for rows after the model's newest, so it skips three hours of `app` at both sites: 25 of 28 rows each. The manual promises the opposite for this filter, and the job's warnings are those of every sound run. If b lags in both tables, the model is whole. Spark takes the least watermark of all of a query's streams by default, for this reason. It repeated 3 times in 3.

## The cause

`MissingInput.noteWatermarks` in internal/run/driver/late_watermarks.go keeps one cutoff for each table. By reading, a join of two such tables loses its matches in the same way.

## The fix

`await.Judge` takes all of a job's tables together, and cuts those that it reads without a bound at the lowest of their watermarks. The warning names the table and the site that set it.

## What it cost, and what is left

Such a job reads fewer of today's rows from its quicker tables. A table that has had no rows for 90 days holds back no other.

## The test

`check/bugs/M5207_incremental_model_over_two_streams_skips_the_slower.py`, and `TestInAnyZoneAWithheldRowHoldsItsJobAndNothingElseDoes`.
