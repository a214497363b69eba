# A second hour of ordinary mistakes

**Conclusion.** A second tester, who had written none of braid and worked from its documents, spent an hour trying to get a wrong answer with exit
code 0 by ordinary mistakes with files, loads, names and retries. The rewritten loader held: no resumed, spread, killed or replaced load gave a wrong row.
The 45 findings lay around it: in attached tables and programs, which nobody had tried; in what a job knows of a load that is under way or has failed;
and in cases that had been answered by a warning although braid had what it needed to tell. One finding lost data after a remedy had been followed.
Most were fixed within the hour, and the [rest](#what-the-tester-left-open) in a [second round](#the-second-round): above all, a failed load now holds the jobs that need its date.
What remains is [a few cases](#what-braid-cannot-tell) in which a correct use gives braid the very same files and flags, and five messages (15, 23) whose words were not kept.
The second round's fixes have tests on real processes, but no independent tester has tried them.

## What was tried

The cluster was real: three sites of three, one and one nodes, set up with `init` and `join`, with a shared folder and Versity's S3 gateway. A fourth site was
added, drained and removed. The hunt began at f7d5e9f. Expected answers came from how the rows were made, or from a model in Python. The scripts were not kept.

| Tried | Result |
|---|---|
| A bad CSV row, a Delta table, healing, a dark site, names, a Postgres client's time zone, the catalog, and the five SQL queries | As they should be, except for findings 26 to 28 |
| Loads that failed or were killed, and were run again after files had been edited (also keeping their size and time), added, removed or moved to another day; with other flags; at another site; after a drop, an erased disk and a restored ledger | Right, or refused |
| 539 random loads, replacements and drops, with kills, bad files, moved folders and reverts, each compared with a model. 214 of them ran while nodes were killed 17 times | No difference |
| 81 sets of odd CSV and Parquet files, each read by the loader, by the nodes and as an attachment | No difference |
| Attached files that were rewritten under 392 jobs | One whole and current version, or a failure that named the file |
| A word count over 344,107 odd keys, with and without a combiner, and with two nodes killed | Equal to Python's |
| `get` killed and resumed, for a newer job of the name, into another job's folder, and twice at once | No two outputs mixed |

Not tried: Hudi and Iceberg folders, slow links, wrong clocks, users who are not administrators, and loads large enough to pass the limit of 100,000 remembered files.

DuckDB 2.0.1 answers `GROUP BY ALL HAVING id % 2 > 0` with one row, as braid once did. Braid now equals its own 2.0.0, so that rule must be looked at again with the next upgrade.

## The findings

Each is a wrong answer unless it says otherwise. The last column is what the tester saw on running it again, at a893f3b or, for later fixes, at f7daabb.

| | The mistake, and what came of it | Afterwards |
|---|---|---|
| | **Attached tables** | |
| 1 | A corrected or grown file is attached where it was loaded, or loaded where it is attached, and counts twice | Refused |
| 2 | A later listing finds a rotated file, a second run of Spark, a conversion to Parquet or a backup, and counts it | The job fails. A copy in another day still counts |
| 4 | A later listing finds an exact copy, in the same folder or at two sites at once | The job fails |
| 9 | A request id is used again after a file was corrected, and gives the old output | Refused |
| 31 | A sealed partition's files vanish, which reads as "nothing today" | The job waits. Not if only some vanish |
| 39 | Cosmetic: an error's `--type` cannot be given without detaching first | Not checked again |
| 45 | Equal files that one listing finds together both count, and nobody is told | Unchanged |
| | **Programs** | |
| 5 | An early command of a pipeline dies, and the job finishes without its rows | The job fails |
| 6 | A job's file is named `sum`, and `/usr/bin/sum` runs | The job's file runs |
| 7 | A mapper cannot tell the text `\N` from NULL, nor `\t` from a tab | Backslashes are escaped |
| 8 | `--param` is ignored | Refused |
| | **Late sites and failed loads** | |
| 11 | The date comes from a subquery or a WITH entry, all sites are late, and the answer is 0 | The job waits. Not for VALUES or `unnest` |
| 12, 40 | A site's load fails. A later load of other files, or of the good ones alone, clears the warning | The warning stays, and a seal is refused, until those files are loaded. The job does not wait |
| 13 | The filter names a region that is late | The job waits |
| 22 | A site has skipped a day that the filter names by a timestamp, or above a window | The job waits for a timestamp, if each day was a load of its own; otherwise it warns |
| 26 | A load is still fingerprinting its files, and the job neither waits nor warns | The job waits |
| 28 | A dark site has loaded one file of the day, and its loader keeps trying | The job waits, and has all rows |
| 32 | A partition's path has two dates, and the wrong one is judged | The job waits if one is named `day` or the like |
| 34 | A script seals a date whose load has just failed | Refused |
| 37 | A load fails before it has converted anything, and leaves no trace | A warning |
| 3 | Cosmetic: a load that was refused as a copy makes jobs warn | No warning |
| 44 | The fix of 3 also silenced a refused load that had new files | A warning, and a seal is refused |
| 41, 42 | Bad remedy: the fixes of 26, 34 and 37 left marks of failure that loading again did not clear | Loading again clears them |
| | **Loading again** | |
| 16 | A correction is loaded at the wrong site; with `--replace` it also removes that site's rows | Refused, with `--replace` or under the same name |
| 17 | A file is corrected and put under the wrong day, or `--replace` finds nothing to replace | Unchanged |
| 18 | `--replace` is given only the corrected file, from another folder | Unchanged |
| 19 | The same rows come as JSON lines, as Parquet with other spellings, or with their columns in another order | Refused if the name differs only in its format; within one load, noted |
| 24 | `--append`, given for a reused name, also adds a file that has only grown | Refused, above some 30 rows |
| 27 | **Lost data.** A heal finds "nothing to load", since another table has equal splits. Dropping that table loses them again | Healed, and whole after the drop |
| 29 | A symbolic link into another partition is passed over | Refused |
| 35 | A second run of Spark writes the same rows in another order | Refused |
| | **Reading** | |
| 25 | On a first load, `--columns` makes a row of the header, or a wrong `--delimiter` makes one column | Unchanged |
| 30 | On a first load, `day=2027-01-04.bak` and `day=` are taken | Refused |
| 33 | A later load forgets `--null`; two date formats read one value differently | The load says so; refused |
| | **Names, retention and remedies** | |
| 14 | A filter names dates that have expired, and the total is short | The job fails |
| 20 | A request id is used again after its input was dropped and loaded anew | Refused |
| 21 | A folder's job reads an earlier night's output, as its upstream file was moved away | A warning, if it went to a subfolder |
| 10 | Bad remedy: a killed `get` to S3 says to run it again, which fails | The words were changed |
| 36 | Bad remedy: a mistyped `--seal-by` is answered by advice to drop partitions | It first says to check the spelling |
| 38 | Bad remedy: dropping a column or a load, as advised, leaves a short answer until more is loaded, and jobs do not warn | The advice on a load says to load the rest again. A column is as before |
| 15, 23 | Cosmetic: five missing or unclear messages | Not checked again |
| 43 | What the first fixes left of 11, 16, 19, 22, 24, 28 and 32 | See those |

## The cases that had only a warning

A warning goes to standard error beside exit code 0, and a scheduler reads neither. So the test was whether the user had asked for rows that braid knew, or could know, to be missing.

| Case | Verdict | Why, or how braid can tell |
|---|---|---|
| A site stopped loading over ten days ago | Right | No job may wait for ever, and a closed depot looks the same |
| Every site skipped a date, and has later ones | Right | No site is behind another; it may be a holiday |
| No site has the date that is due, and the filter is open or absent | Right | The job asked for what there is |
| The same, but a constant subquery names the date | **Wrong** (11) | It reads no table, so it can be computed first |
| A site's load into the date failed | **Wrong** (12) | Braid has the failed files' names. A job that came a second earlier would have waited |
| A site is dark, with part of the date | **Wrong** (28) | The job waits for that site anyway, so it need only pin later |
| A usual region is missing | Right, unless the filter names it (13) | Regions differ for good reasons; but a filter on it names a partition |
| An administrator dropped one site's rows | Right | It was asked for, and a job does wait if the site is left without that date |
| A table without dates is being loaded | Right | Such tables are not covered, and the documents say so |
| Rows have expired | Right, unless the filter names their dates (14) | Without a lower bound, the job asked for the table as it is |
| A request id is repeated after its table has changed | Right if rows were added; **wrong** if some were dropped or changed (9, 20) | An id is meant to find the same job, but not to pass off rows that are gone |
| `get` of an output whose input was replaced since | Right | It is that job's output, and the replacement listed the job |
| Equal files in one load | Right | They must all count, and the load says so |
| `--replace` with some of a partition's files (18) | Right, narrowly | It swaps the partition, as documented, and can be reverted. The tester would still refuse it when some old files have a counterpart and others have none |
| `--append` of a grown file | **Wrong** (24) | The same path and first row are not "new rows" |
| A dropped load returns with the next load of its folder | Right | The drop says so, and it is the way to correct one load |
| A file lacks a column, or renames one | Right | New and missing columns are announced |

## What the tester left open

These still gave other rows than the user meant, with exit code 0. For most, the authors then held that braid cannot tell the mistake from a daily snapshot or from what an explicit flag says.

| | What remains | What the user sees | The tester's view |
|---|---|---|---|
| 12 | A job runs without the files of a load that failed before it was submitted, if the site has other rows of that date | A warning; the output is not marked partial | It should wait, or be partial. The authors hold that a refused load leaves the table as it was |
| 45 | Equal attached files that come in one listing both count | Nothing | They may count, but not in silence |
| 32 | A late site is missed when the filter is on the second of two dates, as in `order_date=…/load_date=…` | Nothing | Judge the date that the filter names |
| 17, 2 | A file is moved to another day and changed, or an attached one is copied there | Nothing; with `--replace`, "replaced nothing" | Refuse it when there is a second sign: nothing was replaced, or the old path has gone |
| 31 | Some of an attached partition's files are emptied, or are being overwritten without `_temporary` | Nothing | A `_SUCCESS` that has gone is a sign |
| 16, 19 | A correction under a new name is loaded at the wrong site without a flag; columns are in another order | Nothing | The first can be told by its rows; the second is a fair limit |
| 11, 22 | The date is named through VALUES or `unnest`, above a window, or by a timestamp over a backfill | A warning | Acceptable |
| 38 | A column was dropped and is back in only some rows | Nothing at the job | Such a job should warn |
| 21 | A folder's job reads an earlier night's output after its upstream file was renamed | Nothing | Refuse a `--param` that no query uses |
| 18, 24, 25 | A flag is given that does not fit the files | The load says what it did | Acceptable |

## The second round

Findings 45 and 32 were fixed just after the tester had left. The others we first let stand, as documented. But a documented wrong answer is still one, so we went back.
Each case below is in `cmd/braid/mistakes_test.go` or `internal/run/attach/strict_test.go`, with its remedies and the answer.

| | Now | The correct use that still passes |
|---|---|---|
| 12 | A job that needs the date waits, and names three remedies: load again, `braid forgo`, or `--allow-partial` | A refused duplicate, a mistyped date, and an old failure that the filter does not name hold no job |
| 17 | Refused if a `--replace` would take out nothing like the file, which one other partition has; or if that file has left its folder out of turn | A daily snapshot, with no flag, with `--replace` every night, or with yesterday's file deleted |
| 2 | An attached copy in another partition fails the job, if the location has three partitions and that file resembles no other | A snapshot of a day on which nothing changed |
| 18 | Refused, until all the files or `--drop-unmatched` are given | A second run of Spark, with all new names |
| 31 | A job that may read a partition whose `_SUCCESS` has gone waits | Folders that never have a marker; jobs on other dates |
| 16 | Nearly all of another site's rows are refused under any name | Files of fewer than some 30 distinct rows, or that share only about half |
| 21 | A folder's jobs are refused, and so recorded as failed, if no query uses a `--param` | |
| 25 | Refused: a first line of words that has a name of `--columns` in its place, and a header that lacks the `--delimiter` but has a usual one | A quoted header of one column |
| 38 | A job that reads the column in those rows is warned | One that reads other columns or later partitions is not |
| 39 | The error says to detach first. It did not before | |

**Why 12 took a command.** We had held that a failed load leaves the table as it was, so that a query must still run. But the job that came a second earlier waited, and then failed after a minute.
Both now wait like any job with a late site, which removed that timer and a special case for announcements. `seal --despite-failure` was the only way to give files up, and it closes the date. That is no
remedy for a site that loads every hour, so there is `braid forgo`.

**A mark that holds jobs must be more exact than one that warns.** Reading the old one with that in mind showed five ways to lose it, none of which the tester had met:

- A site had one mark, so a second failure replaced the first, and mending the second released the job.
- Tomorrow's file of the same name cleared it, as did tomorrow's search of a folder that is emptied every night.
- It named at most 16 partitions, which is less than one day of 40 depots.
- It knew its files by a sample of eight names, so loading 40 good files of 41 usually cleared it.
- A load that the site could neither begin nor refuse, or a refused replacement, left none.

It also had to go more readily in one case. A correction that is refused at the wrong site is made good by loading the same bytes at the right one.

**Finding a like file in another partition** would mean reading every earlier load's list each night. Instead the record of a load of up to 15 files has two row hashes for each, and a list is read only if
one of them is offered. Larger loads were read already, while recent. For 31, failing the whole listing was simpler. But a store that expires old days takes hours over it, and would have held every job meanwhile.

## What braid cannot tell

| The mistake | The correct use that looks the same, and would be refused |
|---|---|
| The site's oldest remaining folder is renamed to another day, and its file changed | `braid load stock day=$d && rm -r day=$d` on a snapshot's second night |
| A file is copied to another day and changed, with no flag | Any night of a daily snapshot |
| A script that always gives `--replace` loads a correction into a day that has no rows yet | The second night of a snapshot that this script loads |
| A file is moved to another day of a table whose days resemble each other | Any night of that table |
| Some files of an attached partition are emptied or removed, and it has no `_SUCCESS` or keeps it | A deliberate deletion, such as that of one customer's file |
| `--columns` gives every column another name than the header has | A file without a header whose first row has only words, such as `unknown,n/a` |
| The bad file is removed from its folder, and the command repeated | That is how one does without a stray file |
| The same rows come with their columns in another order (19) | The tester held this to be a fair limit |

Three correct uses are now refused once, and need a flag or a changed command: sites that each load their own, nearly equal list under different names (`--append`);
a snapshot whose first night was loaded by hand and whose second has `--replace` (`--append`); and a script that passes a `--param` to a folder that needs none.

**Wrong guesses.** We had held that a warning was all that braid could give for a dozen cases, and the tester showed for seven that it knew enough. Our first fix for failed loads tied
the mark to file names, which both cleared too soon and could be impossible to clear (40 to 44). It now goes by the paths that the command was given.
Writing a test for 9 found one more, which nobody had reported: `WHERE hour = 6` was taken to name each six o'clock up to tomorrow's, and waited for them.
