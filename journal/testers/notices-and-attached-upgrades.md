# Attached tables through upgrades, and failed loads' pointers, at dfaaaf3e

All clusters were real processes on loopback. Each case ran once, and each find at least twice.

## Upgrades with attached tables

Three sites were written by 571efa79, and three by a81cffc7. They had attached CSV, gzipped JSON, Parquet, a mock S3 bucket, Delta and Iceberg.
Among those were parsing flags, padded folders, markers, seals, a table that is also loaded, and a partition that held jobs.

- The folders opened whole. So did the old backup once every copy of the ledger was deleted, both before and after the new release had run. Counts and hashes of rows stayed the same, with the exception below.
- Files that were added, appended to, renamed, deleted or copied during the stop were judged as docs/attaching.md says. So were new Delta and Iceberg commits.
- Nine filters on text, decimals, NaN and times gave the same answers before and after.
- A waiting and a running job finished after the upgrade, and again after the restore. A failed load that only its site knew of still held jobs.

The exception is a table of 571efa79 with ` UTC` times in a `TIMESTAMP` column. The changelog says that such files are now refused. That also meets old files, once a restore has them converted again.

## The fix of M3190

Both cases that its entry leaves give wrong answers, and three more were found. All five need the ledger to be out of reach when the load fails, and then several of that site's nodes to be down.

Two leads about needless waits are true as well. The pointer's node was down while the notice was delivered, and the site then restarted.
Jobs waited with two keepers down, or with one down and one removed. In the second case, a forced removal ended the wait. The job's reason says to bring the site back in reach, and neither it nor the doctor names the pointer.

## What else held

- A site of two nodes was drained and undone eight times, towards two heirs, with a node killed each time. All 166 queries beside that were right. So were the sums after a restore of a backup taken meanwhile, and after the removal.
- Rows went through two heirs in turn. Repeats of their loads were skipped or refused. They were healed after the heir lost its disk, and again after a restore.
- A site with attached files could not be removed until they were detached, and they could not be attached twice.
- A file that was deleted while its site lost its disk still held jobs.

## The earlier leads

- The heir's warning of expired rows is M3264, and the warning after an idle load is M3265.
- A filter on a timestamp did not warn of expired rows when the days were loaded one by one. With all days in one load, even a filter on a number did.
- After a restore from before a site's removal, `braid loads --lost` ends after a minute with code 5, and says that the site is unreachable. The doctor has the right remedy.
- Jobs did not wait after an heir loaded the expired days again. They warned, which is part of M3264.

## Seen, without a script

- If every node is killed within about a second of `braid remove --force`, and an earlier backup is restored, the removal is forgotten. It showed twice. In the run that started the removed nodes, they served again.
  With 15 s between the two, or without the restore, the removal held. `rememberPeers` saves at most once a second, and the command does not wait for it.

## Leads that there was no time for

- Cut links, old disks and certificates were not tried. Nor were Iceberg's delete files or Delta's deletion vectors through an upgrade.
- By reading, a pointer is lost when its node is drained and removed, and a node that joins gets none (M3260).

## Finds

- M3260: A node that was down when a load failed is never told of it, and later says that no load has failed.
- M3261: A later load at a keeper with a new disk ends the wait for an earlier failed load.
- M3262: Two keepers with new disks end the wait for a failed load that the third still has.
- M3263: For 30 s after a notice's three keepers go down, jobs do not wait for a site's first load of a table, though the site is in reach.
- M3264: An heir takes the retired site's expired files for unread, so jobs warn of expired rows that their filters exclude.
- M3265: A load that has nothing to load makes a repeated request warn that its table has changed.
- M3266: At a site of three nodes, one that returns with an empty disk says after 30 s that no load has failed.
- M3267: Outputs are called stale once an attached table's lost copies have been converted again.
