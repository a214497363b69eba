# Stale outputs, late sites and failed jobs

**The problem.** After late rows were added to a partition, nothing said that the outputs made from it lacked them. When a held job failed at its deadline,
its alert cleared, and the doctor said "jobs ok". A model that played a month of nights found both.

**Staleness is worked out when someone asks.** A job's record has the version of each table that it pinned, and each load has the version that brought it.
The job is planned again, and its scans' filters are tried on the names of the partitions that have changed. These other ways were rejected without being built:

- *Any new version counts,* as for a repeated request id. Then each night's load would make all earlier outputs stale, and nobody would read the warning.
- *A load marks its readers.* That puts a plan and a write for each kept job into every load.
- *Statistics rule out new rows too.* It would clear a few more outputs, but replaced rows go by partition names alone, and one rule is easier to state.

Queries do not make this check, since it may take a plan for each job upstream, and a small query's time is precious. `status`, `get` and `jobs --stale` do.

**Who is late** is the judgement that a waiting job gets, for a job with no filter. So the list of tables cannot disagree with the jobs, and it needs no planner.

**A failed job is a warning of the doctor's,** and so makes it exit with 1. The manual tells operators to wait for a clean doctor between restarts, and one
analyst's failure would hold such a script for a day. `--skip-jobs` is for those scripts. Unnamed queries do not count, as their users have seen the error.

**The alerts go by name,** and not by job id, so a series outlasts its job. The time of the last success comes from the name's kept output. That needs no new record, and
dropping the output ends the alert for a job that has been retired.
