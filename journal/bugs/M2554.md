# M2554: Replacing disks one at a time loses the outputs that a backup holds, while the doctor passes and says that it holds them

Kind: lost data
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

Three sites had one node each. After a backup, a SQL table was rebuilt. The two nodes with its old files then got new disks in turn, and the doctor exited with 0 after each, as docs/maintenance.md demands.
It still said that the newest backup "holds its files until" a date 8 days ahead. After a restore of that backup, the table failed with "every copy of part ... is gone". A table that had not been rebuilt was whole.

It showed in every run. With two or four nodes at a site, the same steps lost nothing. So it takes the loss of all of a site's copies, which at a site of one node is one disk.
After the first disk the backup's outputs are at only one site, and nothing says so.

## The promise

Promises 40, 42 and 96. docs/backup.md says that held files are repaired "within their site like any others", which hints at the limit. But the doctor's statement is false, and the documented steps for a disk do not ask for a new backup.

## The cause

The keeper repairs copies between sites from the records of kept outputs, and a held output has none. `checkBackup` (serve/survey/backup.go) reads only the backup's time.

## The proposed fix

Keep the manifest of a held output, and repair its copies like those of any other. At the least, record when a site has lost a disk or a node since the newest backup, and have the doctor warn until a new one is taken.
The procedure for disks would then stop before the second.

## The fix

A backup's record counts the outputs' files at each site. Each lead compares that with what its site has, and the doctor warns of a shortfall until a new backup is saved. So the steps for replacing disks stop after the first, while the other site still has its copy.

The copy is not made again, since a dropped output has no manifest. [M2943](M2943.md) mends two gaps in the count.

## What it cost

One more listing of the kept jobs in a backup, and in each site's checkup.

## The test

`check/bugs/M2554_replaced_disks_lose_a_backups_files_and_the_doctor_passes.py`, which shows the bug without the fix. `TestASiteKnowsWhenItHasLostFilesThatOnlyABackupNames` has the counts.
