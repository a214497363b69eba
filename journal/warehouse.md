# The benchmark `warehouse`

## The problem

`days` was the main job's score, and it hid the largest gaps. Its jobs read only loaded tables, and never each other. One staging table and a rollup of it took 241 s on its links,
where its whole cold night took about 65. Hamburg's last hour was 2% of its day and not 4.2%, which flattered all work ahead. Its new jobs were written by hand, with the keys of the old ones.

`warehouse` was written without reading the code of copies, and uses only commands that c29452b6 has, except `braid policy --copies`. [The benchmark's README](../bench/README.md#the-main-job-warehouse) describes it.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to fit three days in eight minutes | All links are eight times faster, and hours as much shorter, until 21:30 of the last day | Links of 10 Gbps: a day's capacity would be unlimited, and braid would see other ratios between links than the night has. Fewer rows on earlier days: the windows and the caps on slices would be wrong |
| How fast the links are | Scaled for each seed until the bound is 58 s | Fixed rates: `backlog`'s seeds differ twofold, so some would miss 100 s and others overrun |
| How to count new work | By each job's partial results and output, which DuckDB measures before the run | By braid's own bytes: the night would then depend on the binary |
| What an edit counts as | The job and all that it feeds | The job alone: 15% could then invalidate half of the night |
| Which keys new jobs have | Any column with many values, or the time to the second, on a table drawn by its rows | The recurring jobs' keys, which would flatter copies |
| How a day ends | Each loader seals it | Trusting the last hour's arrival, which is unsafe where an hour comes as four files |
| Iceberg's commits | Made ahead with pyiceberg, and revealed by renaming each metadata file | Committing during the day, which would put Python's time into the score |
| Earlier days' files | Four for each table and site | Hourly files: converting them took 70 s of four cores for one day |
| Unused early work | The 24 hours' bytes beyond those of the same seed's cold run | Braid's own records of what was read, which differ between the commits to compare |
