# Rough edges

Rare waits, slow cases and reports without a reproduction, as they stood at disk format 14. [Known issues](../docs/known-issues.md) has those that a user is likely to meet.

## Waits, restarts and speed

- Jobs wait while an attached file changes before every read, unless it is plain text in a store and is only appended to. Leave it out with `--exclude`.
- A drop of over 65,000 scattered seals is refused. Do it in parts.
- A filter on the month to date can wait for tomorrow on a table that was backfilled. End the filter at the last day that is due.
- If a paused node reports a killed loader's search only after that load's repeat, jobs wait until the loader's next run. Repeat the load once more.
- A running job fails if a site that it did not wait for reports a load late, and rows that the job had pinned are gone by then. Run `braid retry`.
- A site that is cut off keeps each new load in its nodes' memory, at roughly 15 kB. One with 20 loads a second has [fallen behind after half an hour](ingest-at-its-limits.md#the-second-run-failed-too-and-later), and the fix has not been run for that long.
- Loads from before disk format 13 are not folded. Each lead keeps about 3 kB for each, and every job goes through them all.
- A load costs more as its partition fills if all the files there have one name or one row in common. Give each file a name of its own.
- A job on an attached folder reads the record of all its files, and lists the newest two days, whatever its filter ([figures](ingest-at-its-limits.md#attached-files)).
- A load that begins a partition has every job that waits on its table judged again. The next job also reads the names of all the table's partitions.
- If a node with a member of the ledger restarts behind a link of about 1 Mbps, its site's loads can be slow for 40 s or more ([what is known](bugs/M1920.md#what-is-left)).
- While a site that holds slices is lost and not removed, jobs that read those slices send more and take longer ([figures](../docs/slices.md)).
- A job reads every slice that fits, so where links are free it can take longer than without. Joins and window functions also take more CPU time with slices. `braid policy --slices off` ends that.
- A small job that is submitted straight after another can take one round trip more, and a `CREATE TABLE` that opens a Postgres session two more.
- A window that [cannot be cut into ranges](../docs/planner.md#what-goes-through-one-reducer) takes one task for each partition. `approx_top_k` sends every value.
- An output that comes from one reducer is copied to its second site over one link, while the site's other links may be idle.

## Seen, without a reproduction

- A large site can collapse under many loaders, if its lead is short of CPU. Loads then time out, and the lead may stand aside and blame its firewall. This happened with 800 shippers and a lead on two cores ([what is known](warehouse-at-size.md#the-day-failed)). Stop the loaders, and start them again a few at a time.
- A load of many files can time out if their partitions have thousands of small loads. Load fewer partitions with each command.
- Some seeds of [the recorded check](last-recorded-check.md) fail on a crowded machine, since a drain and its removal take over 90 s. Stop a site's loaders before you remove it, and repeat a removal that is refused just after its drain has ended.
- Without `--skip-loaded`, a partition that was compacted in a moved folder can count twice, if the command offers no other moved file. Load it with `--replace`.
- Jobs do not wait for a small file that `--append --skip-loaded` refused as equal to a loaded one. The load exits with 3.
- Several backups at once can fill a member's disk, since each checks for room by itself.
- Flight SQL clients, and Postgres drivers without keepalives, do not notice a node that dies in silence.
- If a revert takes away a file that a failed load still owed, jobs get a warning, and do not wait. Load the day again.
- Under `--date-format %Y%m%d`, a new column of ids between 18000101 and 21991231 can pass for dates. Give it a `--type`.
- A JSON column of mixed types can get another type if its files are loaded together than if they are loaded apart.
- On crowded cores, a job's reduces can wait over a minute at a busy site while smaller jobs pass them. This [failed the recorded check](independent-check.md) in two runs. Give such a job a higher priority.
- A query on an attached table is bound before its files are listed again, so it is refused if it needs a type that only the new files bring. Run `braid attach` again first.
- Where a site's ports drop jumbo frames, its leads may stand aside in turn while jobs wait ([M2882](bugs/M2882.md), by reading only). Give all ports the same MTU.
- Old voters that come back after a restore still form a quorum until they reach a node that knows of it ([why](bugs/X5.md)).
- The tester who set braid up from its manual found these as M6009, which has no script and so no file of its own. The install command and the watermark's lag are mended in the manual. Still open:
  the archive of `make dist` has 79 links to `journal/`, `check/` and `internal/`, which it lacks; the tutorial shows an `exit 1` that only a shell with `pipefail` prints;
  and a first load says that a text column "looks like dates" if all its values are empty (`lookalikes` in `internal/run/load/doubts.go`).
