# M3422: `ts > (SELECT max(ts) ...)` skips a slower site's rows for good

Kind: wrong answer
Status: fixed

## How it showed

dbt's usual incremental filter ran while one site's last commit was five minutes older than another's. The target's greatest time then came from the quicker site, and no later run asked for the slower one's five minutes.

## The cause

Each site was read as far as it had come. The SQL allows that, and nothing warned of it.

## The fix

On a table with a [watermark](../watermarks.md), a query without an upper bound reads only the rows before the lowest one. An undeclared table has no column to cut by, so it still needs the declaration.

## The test

`check/bugs/M3422_incremental_filter_skips_a_slower_sites_rows.py`, and `TestACutoffHoldsWhereverTheTableIsRead`.
