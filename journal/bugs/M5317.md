# M5317: braid-spark gives the left side's key for the right side's star after a join with USING.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use.

`SELECT c.* FROM parcels p LEFT JOIN claims c USING (id)` has a NULL `id` for the two parcels without a claim in Spark. Translated, those rows have the parcel's id. `SELECT p.*, c.*` has five columns in Spark, and four.

## The cause

SQLGlot's `qualify` expands a qualified star as it does a bare one; I did not trace it further.

## The fix

None yet. The finder proposed this. Expand qualified stars before `qualify`, or refuse them beside `USING`.

## The test

`check/bugs/M5317_spark_stars_of_a_join_with_using_lose_a_column.py`.
