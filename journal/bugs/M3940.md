# M3940: A second drop from one fold or batch takes another load's rows

Kind: lost data
Status: fixed

## How it showed

In the first run of the recorded check that had folds, seed 83001. After two loads of one fold had been dropped by their ids, every job lacked a confirmed lot and still had the second dropped one.
The missing lot had come 14 loads after the dropped one, and the first drop had been about 14 loads into the fold.

## The cause

A member of a merged load is known only by its rows' places. To take one out, the kernel read the rows before it and those after it as two branches of a `UNION ALL`.
DuckDB may run such branches in any order when it writes several files, and it ran the longer first. So the rest was stored with its halves swapped. No fault is needed.
The kernel's test sorted the rows before it compared them.

## The fix

The kernel reads all the splits in one scan, and picks rows by their numbers in that.
A merged load from which a build of disk format 13 has already dropped a member may have its rows out of place. They are all there, so only a further `drop --load` from it is unsafe. Use `--replace` on its partition instead.

## The test

`TestSplicedRowsLieInTheOrderOfTheirRanges` in package `kernel`, and `--with shippers,alone,folds` of the recorded check.
