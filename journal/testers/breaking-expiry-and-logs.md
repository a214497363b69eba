# Report of the tester of the fixes to jobs and waiting

All runs used real processes. The first trials used the build from before the rebase, and the finds' scripts used 4513dcf6. The earlier release was a81cffc7.

## Finds

| Id | What | Regression |
|---|---|---|
| M3040 | A pruned folder, or the first load after an upgrade, begins a lasting false warning of expired rows. So does a repeated load of one expired day | Yes |
| M3041 | A partial mark outlasts a whole rerun once its view is created again unchanged, or after an upgrade | Yes |
| M3042 | `INSERT OVERWRITE` of a staging table ends a partial mark while rows are missing | No |
| M3043 | One region's seal stands for a day of hours | No |
| M3044 | `--writer-zone` takes the second instant of Berlin's repeated hour | The flag is new |
| M3045 | A refused revert says to drop a drained site's rows | Yes |
| M3046 | One larger region stands for a whole expired day | Not compared |
| M3047 | A rewritten file of an expired day hides behind the old bounds | Not compared |

Each script showed its bug in all of its two or three runs.

One more has no script, since it needs the earlier release, and was run once. **A Delta table of Spark's that a81cffc7 had attached keeps its shifted times after the upgrade, with no warning.**
CHANGELOG.md says that it is refused "even if it is attached already". `listSnapshot` returns early for an unchanged snapshot, before any partition is parsed. Attaching it again with `--writer-zone` mends it.

## Costs of the fixes that the documents allow

Each was seen once, and has no script.

- **A slow copy gives a short answer.** A CSV file was written under its final name for 25 s. The job counted 25,105 of its 59,914 rows, with no warning. a81cffc7 waited, and counted all. docs/attaching.md says so, but a flag that names an attachment as a log would be safer.
- **`--append --skip-loaded` refuses a small new file that equals one in its partition, and jobs do not wait for it.** The count was 5, and 6 on a81cffc7. The load exits with 3. Since braid cannot tell whether the rows are new, the file should be owed.
- A table with `--seal-by day,batch` and fewer batches than usual holds jobs without a filter, though all its batches are sealed. a81cffc7 ran them.
- A bad file beside a busy log holds a job, where it would fail it beside a log at rest. The reason names the file.
- A log that was rotated every 6 s held a job for all the 40 s that it was given.

## What held

- Over 180 queries on busy attached logs, at two nodes, each gave an exact prefix that was no older than the query. The logs had rotations every 17 and 23 s, buffers that ended within a row, and values of two lines. Rotation by copy and truncation was right too, and a truncated log held its job.
- Seals by label waited, and stopped waiting, as they should with leading zeros, escapes, booleans, mixed case, counters, and a region above the day.
- A growing folder with an empty file, a header alone or a replaced day gave no false warning. A whole reload of an expired day ended the warning, at one site and at two.
- Three waiting jobs, one with a deadline of 2562047h, outlived a pause of two of three voters for 25 s, and gave the right sum. A job with a deadline of 1 ms finished.
- Delta partitions with fractions of a second, without a zone, or in New York's repeated hour were right.
- The remedy of a refused revert worked for two bad replacements in a row.
- A drop of `bin=1` took its seals at both sites, and left those of `bin=10`, `bin=2` and another table.
- The scripts of M2369, M2370, M2506, M2681 and M2920 passed once each.

Two trials had to be repeated for faults of their own: one loaded all days at once, so that its control warned too, and one did not expect a load's refusal.

## Leads not followed

- With the labels `x`, `1` and `01` in one text column, a job did not wait for a missing `01`. a81cffc7 does the same.
- A deputy whose folder differs from the lead's, and a job that is past its deadline when its publishing write fails for 5 s.
- The limit of six hours (T5), drops of very many seals (V6) and relisting (Z16) were read, but not run.
- The one trial of a late job with paused voters showed nothing, since its query ran out of memory on both releases.
