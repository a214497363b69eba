# Chains of jobs

**Conclusion.** An output stays divided by its key, and the next job reads it as a copy of itself. A job that only filters its input is written at the homes of that input's copy or slices.
With copies, a staging table and an aggregate of it send 6 MB where they sent 131. Without any, the chain takes a third of the time that it did.

## How it was measured

The rows are one day of `short-days`, seed 7, at seven sites of two nodes. The links are steady at 0.9 to 3 Mbps. All but the last hour is loaded first, and copied where the row says so.
Seconds count from the last load, which takes 3 to 5. Bytes are the kernel's counts on all links. Every answer was checked against DuckDB.
Each figure is one run on four cores that other work crowded, so the bytes say more than the seconds.

- *Staging* is `SELECT sensor, read_at, grams, celsius + 273.15, frame FROM readings WHERE grams > 1000`, which writes 60 MB, and then an aggregate of that by sensor.
- *Marts* is two aggregates, and three jobs that filter, join and aggregate their outputs.

| Each row adds to those above | Staging: s | MB | Marts: s | MB |
|---|---|---|---|---|
| Before | 240 | 131 | 108 | 80 |
| A filter's output is cut, and a part keeps its link | 79 | 119 | 35 | 65 |
| Outputs are read as copies of themselves | 88 | 129 | 27 | 46 |
| The tables have copies, and staging jobs are divided by their keys | 26 | 34.5 | 14 | 11.2 |
| Links are probed only for rows that will cross, and groups are fewer | 25 | 6.2 | 16 | 10.1 |

In the last two rows the cluster also copied the last hour while *marts* ran, which took 3 to 4 MB. Played by itself, *marts* sent 7.3 MB, of which the jobs' own files are about 3. The aim was 7.
A second run of *staging* sent 5.7 MB.

The third row changes nothing for *staging*, so its difference from the second shows the noise. The aim for the cold chain was 70 s, and **it was missed.**
The largest site needs 38 s to send its 24 MB, and sent 29 MB in 52 s. The aggregate then took 15 to 22 s.

## The cold chain

A filter's output had one part for each map task, so the largest site's 18 MB crossed one link while five were idle. That part was also [restarted nine times](bugs/M3540.md).
The key now has a third term, the row's number over 1,024. A hash of the row would not depend on a task's order of rows, but it costs CPU, and scatters neighbours that compress well together.

The simulator predicts the same times for `drift` with and without these two changes: 50.6, 50.4 and 35.3 s on seeds 811 to 813, against 50.6, 50.0 and 35.3.
One pair of real runs of `skew --seed 812 --scale 0.1 --speed 0.1`, side by side on crowded cores, took 64.0 s with them and 61.9 without, which cannot show a small difference.

## An output as a copy of itself

The manifest names the column that leads its ranges, and so does each segment of a SQL table. The driver offers each output as one slice.

- **Scanning the parts where the pin put them** would have needed no new rule, with their ranges only as hints. But the pin chooses a site for each part before the plan exists,
  so two inputs of a join could be read at different homes, and a lost home would restart the job. The slices' readers solve both.
- **It stays exact** because each site takes the named parts out of the pinned files, gives each the pin's own mask, and scans all others (`site/outputs.go`, `ledger.WithoutParts`).
- **A table of many statements** has as many sets of bounds, unless they all came from the same slices. A job would have to cut at every one. So it takes the largest outputs
  only while their bounds together stay within twice the finest one's (`homes.Cuts`), and scans the rest.
- **A `MERGE`** computes every column with a `CASE`, so no key passes through it unchanged. The planner goes by the columns that each is computed from instead.
  Its second copy is a difference only if the changes were broadcast. If they were joined in an earlier stage, it crosses whole.

## Staging tables

Dividing a filter's rows by a key sends each an estimated 1.7 times, against once at home. So it is done only if a copy or slices have 60% of them.

With no copy the key is a guess: the first column of the select list with many values. A wrong guess costs the next job nothing that it did not pay before, unless its keys followed the sites.
The column by which later jobs divide the output would be a better guess, but is not recorded. Slices that stay at their origin would cost less by day, but leave the next job its whole shuffle.

**The gain without a copy has not been measured.** A test shows that such a job reads its slices, and that the next one reads its output in place. In two trials of whole days,
braid began the slices by itself. The first trial predated the fix that lets small jobs plan with slices. In the second, other work starved the cores, and no slice was ready in time.

An output that is guessed to have under 64 KiB stays at home. So a wrong guess loses the gain, as it did in `warehouse`, where `stg_payments` was taken for 31 bytes and has 3 MB ([since mended](warm-night.md)).

A second column of the key breaks ties, so that a hot key can have many groups. A statement that writes many partitions stays at home, or each of its files would have rows of them all.

## Filler

In the fourth row, the jobs' own files were 4 MB of the 34.5. The links had fallen eightfold while they were idle, and every site probed them at the old rate,
because it counted the rows that stay at their homes as an exchange to come. A stage that reads slices now counts only the rest.
A cold job still probes at the old rate, which holds a fallen link up for 0.4 s times the factor of its fall, by the size of the pacer's window. Sending a short train first
would avoid that, but would add a round trip to every probe, so it was not built.

## The second copy's CPU

With copies, packing and unpacking took 36.5 of the tasks' 49.3 CPU seconds in the two chains. Each decodes every part of a slice that overlaps its group,
and the staging job had 84 groups for slices of about four parts. With 40 groups, and without a second base where the first is good enough, they took 25.6 of 37.5.
What is left is that both ends map and sort the slices' rows again. Two reducers for each group would spare the packing, but must write the very same file.

## Late loads

Two seeds of `short-days` ended their loads 43 and 18 s late, and the slices' traffic was suspected. That guess was wrong: [the cause](bugs/M3541.md) is the return of a ledger member.
In a trial with no job, 1,400 loads in the ledger, links of about 1 Mbps and a load every 4 s, one member's node was killed for 10 s:

| | Other sites' loads, s | That site's slowest load, s | Its link was full for, s |
|---|---|---|---|
| Before | 1.1 to 2.2 | 17.8 | 12 |
| Raft's messages of 16 KiB | 1.7 to 3.7, on busier cores | 10.1 | 5 |

Slices did take time from users' jobs in another way: the turns that keep a job from starving gave them up to an eighth of the slots and a sixteenth of each link. They now get none.
That is shown by counts in the scheduler's and the link's tests, and was not timed.
