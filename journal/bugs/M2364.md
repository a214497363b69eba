# M2364: Spark's CSV loads with doubled backslashes unless `--escape` is given

Kind: wrong answer
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under R19.
Spark writes a backslash in a quoted field as two. Without `--escape`, a load keeps both, and exits with 0. The script's file imitates Spark's.

## What has been done

No fix has been tried yet. The same bytes are standard CSV for two backslashes. A load could refuse a quoted field that has two until the escape is stated.

## The test

`check/bugs/M2364_sparks_csv_keeps_doubled_backslashes.py` is expected to fail.
