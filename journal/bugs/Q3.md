# Q3: Two lookups by range become a cross product

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Hang; plain use; promise 1a, and docs/sql.md ("joins without an equality: the smaller input to every site"). `Q3_two_range_lookups_become_a_cross_product.py`.

`clicks JOIN blocks ON ip BETWEEN ... JOIN tariffs ON ts BETWEEN ...`, on 200,000, 30,000 and 30,000 rows, takes DuckDB 0.6 s, and braid 1.5 s with LEFT JOINs.
With inner joins braid pairs every block with every tariff, 900 million rows. It spilled 1 GB from 101 kB of input, and failed at the script's limit; it was not run
without one. `explain` of such a query gave no warning. Every run.

**Cause.** `rewrite/joins.go` `cheapestPair` ranks a pair with no condition alike with one that has a range, and then takes the fewer guessed rows. Tasks keep that order.
**Fix.** Rank pairs with no condition last. **Also,** by reading, two joins by LIKE or OR.

## The fix

`cheapestPair` ranks two inputs that no condition ties after all others, unless one of them has a single row.

## What it cost

Two small tables that only inequalities tie to a large one no longer meet each other first.

## The test

`check/bugs/Q3_two_range_lookups_become_a_cross_product.py`, which fails without the fix.
