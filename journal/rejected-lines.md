# Rejected lines

## The problem

One cut line of JSON, one `"-"` for a number, or one batch that was sent twice failed every job on an attached table ([M3900](bugs/M3900.md)).
A growing folder's nightly load brought no later day, and a follower stopped. Logs always have such lines, so no night could run unattended.

Lines that are set aside must obey the table's grants, residency and retention, survive as its rows do, and go with a replacement, a revert or a drop.
Rows already pass through a site's log, batches, folds, heals, drains and backups, so the question was how little of that had to learn of a second kind of thing.

## Where they are kept

Only the last was built.

| Option | Why not |
|---|---|
| A second table, loaded beside the first | Two commits are not atomic, and every drop, revert, rule and grant would have to be done twice |
| A second list of splits in each load | Folds, heals, drains, repair and the cuts would each need a second path |
| In each split's Parquet footer | A fold would have to cut and join footers by ranges of rows, and every scan would read them |
| In a hidden column of the next good row | It can never add a row to an answer, which was its attraction. But a follower's round may have only a bad line, and then no row carries it |
| **As rows of the same splits, with two hidden columns** | Chosen |

Storage does not know that some rows are special. A bad line keeps its place, so a merged load's ranges hold, and a split's statistics count the lines.
The planner turns each reading of such a table into a subquery with a filter, as it does for a watermark's cutoff. So slices, copies and pruning see an ordinary condition.
A program's map has the same filter. Those are the only two ways in which a loaded table's rows are read.

| What had to know | Why |
|---|---|
| A residency rule | A line's text may have any column's values, so any rule restricts the column that has it. The line's number is free, or no scan could have a slice |
| The drop of a column | For the same reason, it hides that column in all earlier rows |
| A heal | It must give as many true rows as before, and so may not read more leniently than the load did |
| A site's cut | The driver cannot see a site's unpublished loads, so the site counts their lines. To send each load with a bad line through the ledger would have stopped a dark site |

The columns come with the flag, and not with the first bad line, since a new column needs the ledger.

The lines are `rejects.TABLE`, and not `TABLE__rejects`, which could be a user's table and would need a look-up to tell.

## Which lines

The limit is for each file, as Snowflake's `SKIP_FILE_n%` is. A limit for a command would depend on how files happen to be grouped, which differs between a load, its heal, a listing and a follower.
A percentage is rounded up, or 0.01% would allow no bad line in a file of under 10,000.

A fault is set aside only if its size is known. A cut line takes the next ones with it, in CSV by an open quote and in JSON by an open brace. So the reader keeps the raw lines of the row in hand, rejects the first, and reads the others again.
My first rule for JSON ended a row at any line that begins with a brace. That would have rejected valid files whose nested objects are not indented, so now a row is rejected only once it has failed to parse.
The pieces of a broken array or indented object could pass for rows, so those still refuse the file.

A value beyond the first 20,480 rows that does not fit is not rejected at once. The load first infers the types from all rows, so a late `1.5` still makes a `DOUBLE`.

The property test found one case that no reader can settle: a CSV line that is cut inside quotes, and then one that is cut just after its opening quote, are together a valid row.

## A bad file holds its partition

No new way to wait was needed. A load that leaves out a partition fails, and so owes it. A listing puts the partition among its incomplete ones, and the site's answer has the cause.

- **A job on a refused attached file fails, as before, and does not wait.** Programs rely on that, and no writer will come back to mend the file.
- **The ledger does not remember a refused file,** as it does an archived one. So moving the file away is still enough.
- **A table's first load is still all or nothing.** Half of the files would fix its types, and the flag that the other half needs would then refuse the first half.
- **The file is found by its name in the error's text.** Errors come as text from DuckDB, other nodes and the ledger. One that names no file, in a listing with several new partitions, still fails all jobs.

## Batches that come twice

A copy in an attached location is left out of the listing, and is not recorded as a file without rows. If it were, the original's deletion would pass for a rename, and its rows would be lost in silence.
As it is, the copy is then read as a new file.

## What it costs

Seconds of CPU for `braid load` of one file with five columns, as the median and range of five runs in turns, on three cores of a crowded machine. The dirty files have one cut line in 10,000.

| File | Before | After | With quarantine | With quarantine, dirty |
|---|---|---|---|---|
| CSV, 1.5 M rows | 2.69 (2.20-2.74) | 2.62 (2.60-2.84) | 2.85 (2.56-3.02) | 2.94 (2.79-3.27) |
| JSON lines, 1 M rows | 2.09 (2.07-2.15) | 2.08 (2.08-2.14) | 2.37 (2.29-2.42) | 2.40 (2.35-2.51) |
| CSV, 1,000 rows | 0.19 | 0.19 | 0.19 | |

A count and a sum took 0.24 to 0.26 s without the hidden columns, and 0.25 to 0.28 s with them.

## What went wrong

My first way to leave out a partition offered the remaining files again within one run of the command. But an offer replaces what its run owes, so the bad file was forgotten, and a job finished without it.
The reproduction of [F5](bugs/F5.md) found that. My own test had not, since its bad partition had no earlier rows, and so held jobs anyway. Now the failed run ends, and a second one loads the rest.

## What is left

- A value that only DuckDB's cast refuses, such as one beyond `INTEGER` or unlike its folder's, still refuses its file. The reader no longer has the line by then.
- A job on a derived table repeats its sources' notes, and does not add them up. Two equal notes show as one.
- No test has rejected lines pass through a fold, a slice, retention, a drain or a fault. A heal was tried once, by hand.
