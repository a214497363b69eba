# Loading

Path and bytes still identify a file, but one that is moved or has grown is now refused, not counted twice: see [loading again](reloading.md).

**Problem.** A load that is repeated must add nothing twice, yet equal bytes can be different data: two sensors with the same
readings, or one list at two sites.

| A file is known by | Goes wrong when |
|---|---|
| its bytes | two files are equal: rows are lost, silently |
| its path | tomorrow's log reuses the name: rows are lost, silently |
| the whole load's file list | a folder is loaded again with one file more: all the others count twice |
| **its real path and its bytes, at its site** | a file is moved, or grows, and is loaded again: it counts twice |

The last fails only after something that the user did and can see, and the help says so. These were argued, not raced. Two
equal loads at once are settled by the commit, and the loser begins again and finds nothing new.

Files are converted in the client's process, so that no node parses a user's text, and an error can name the user's own path.
That is now so only for files [outside the site's shared folders](spread-loads.md).

## Thousands of tiny files

The guess was that packing small files into few splits would make them cheap. It made the splits few, but 5,000 CSV files of
20 rows took 72 s (e6a22d4), while one file of 10 million rows took 6.5 s. DuckDB guesses each file's dialect and types by
itself, several times over, and all 5,000 were in one batch on one core.

Joining files with equal headers into one would need only one guess. It was not built: that guess would see a sample where
each file used to be seen, so a type could change with the size of the load. Instead, types are guessed and files converted
in lots of 200, in parallel, and the lots' types are unified as before (c24c3ad).

| `-bench Load`, 8 workers, single runs | load on the 32 cores | 5,000 files | again | one file of 10 M rows |
|---|---|---|---|---|
| one batch | about 100 | 72 s, 1 split | 0.2 s | 6.5 s |
| lots of 200 | about 240; 120 | 16 s; 13 s, 25 splits | 0.3 s; 0.2 s | 5.7 s; 7.7 s |

DuckDB no longer guesses at all, which took away most of this cost: see [reading text strictly](strict-reading.md).

One huge file is still converted by one core, and all its splits wait in the temporary folder until it is done.
