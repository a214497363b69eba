# The short form of the random judge

`check/bugs/J1_random_late_sites.py` keeps its seeds, worlds, queries, checks and limits.

| Change | Why | Why it is as strict |
|---|---|---|
| It plays three worlds at a time, where it played 14; `--at-once 14` does as before | 196 jobs at once on a few cores measured the machine: released jobs were still running after its 30 s | Every job has the same checks and the same 30 s |
| That default was put back to 14 | The independent reader found three at a time a lighter workload | With 14 at once it broke no check on quiet cores, so the runner now plays it apart from the other reproductions |
| A query that uses `current_date` is moved back a day if its zone's midnight has passed since DuckDB answered it, and none is drawn or submitted in an hour's last 20 s | Across midnight in UTC, Auckland or New York, the job and the oracle named different dates | The job names the dates that the oracle answered for. At any other time its text is unchanged |

## An independent reader's verdict

The change for midnight is right, and as strict. The old script could compare the answers for two different dates.

Three worlds at a time was **not as strict**. It lightened the workload of a test that had missed its limit: at most 42 jobs met, where 196 had.
With the default back at 14, the script has its first workload and limits, and is as strict as it was. The reader checked that in the commit, and did not play it.
