# G17: A few large views take the Postgres catalog away from every user

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md promises that catalog queries "are answered by the node in milliseconds". Each first loads all relations into a child with 128 MiB for DuckDB and about 2 s of CPU time.
After an analyst had made 20 views of 250 kB, other users' catalog queries failed with "the node crashed (fill the catalog: Out of Memory …); simplify it". Ten views of 33,000 columns did the same by CPU time.
Only dropping the views ends that, and the error does not name them. It takes intent, or a great deal of generated SQL.
The cause is `pgwire/catalog/database.go:126`, which cuts by count and not by bytes, and `pgwire/catalog/catalog.go:112`, which ignores columns. Cut by bytes, shorten the definitions that are shown, and bound a relation's columns.
Reproduced 3 of 3 times with G17_views_break_everyones_catalog.py.

## The fix

The catalog is filled in batches that are cut by bytes, and its CPU time grows with the columns and the bytes. (The first fix left out the bytes, and its own test failed under the race detector.) Definitions have 4 MiB in all and columns 12 MiB, which go to the smallest relations first (`pgwire/catalog/shown.go`). One that is left out is still listed, and says so in its definition or its comment.

## What it cost

Beyond some 200,000 columns in a cluster, the widest relations are listed without theirs. At about twice that the catalog used to fail for everybody.

## The test

`TestLargeViewsLeaveTheCatalogToEverybody` in `pgwire/catalog`, which failed without the budgets.

## Attempts to break it

An independent reader made large macros, ENUMs, names of columns, lists of parameters and deep types, and broke the fix in three ways. They are [M162](M162.md).
