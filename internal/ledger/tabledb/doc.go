// Package tabledb records loaded and attached tables: their loads, seals, drops and retention, which files are new, and what failed loads owe.
// It knows nothing of jobs, and cannot name their keys.
//
// # What becomes of a file
//
// If braid cannot tell whether a file is new, `braid load` changes nothing, exits with 3, and names the flags that settle it:
//
// Flag → You are saying:
//
//   - `--skip-loaded` → The table has this file already
//   - `--replace` → This file corrects what the table has
//   - `--append` → These rows are new, despite the resemblance
//
// A file with the same path and bytes as a loaded one is skipped, even if it has since been compressed. So is one with
// those of a replaced one, with a note. The following are refused.
// In each case, `--append` adds the file if its rows are really new.
//
// The file → Typical cause → If it is not new:
//
//   - Was loaded with other options → Another `--type` or `--delimiter` → `--skip-loaded`, or `--replace` to read it again.
//     `--append` does not apply
//   - Has the bytes of a loaded file with another path → It was moved or restored → `--skip-loaded`
//   - Has the bytes of a file in another partition or at another site → A folder was renamed to fix its date → `--skip-loaded`,
//     or drop the earlier load
//   - Was replaced or reverted, under another path → The old folder was moved → `--skip-loaded`, or `--replace` to have it back
//   - Has a loaded file's path, with other bytes → It was corrected, or is a `today.csv` → `--replace`
//   - Resembles a file in its partition at this site → It was corrected in another folder, or was rotated and grew →
//     `--replace`
//   - Is in a folder from which a loaded `part-…` file, or a partition's Parquet file, has gone → A Spark rerun, a compaction,
//     or another machine whose folder has the same path → `--replace`
//   - Is one of a partition's Parquet files that, under `--skip-loaded`, together have the row count and the column bounds of
//     its loaded rows → A compaction in a moved folder → `--replace`, without `--skip-loaded`
//   - Has the name of a loaded file beside it, in another format → `a.csv` was converted to `a.parquet` → Move one away
//   - Shares its path and most rows, or nearly all of 30 or more rows, with its partition at another site → A correction at the
//     wrong site → `--replace` at that site
//   - Shares most rows with a file of its name that has left another partition's folder → It was moved to another day and
//     edited → `--replace` there, or drop the earlier load
//   - Has nearly all of 30 or more rows of a file in one other partition, whatever its name →
//     A corrected copy under the wrong day → The same
//   - Is given to `--replace`, but shares rows only with another partition → A correction under the wrong day → The same
//
// Two files resemble each other if they have the same name, or share about half of their rows. So do Parquet files with equal
// row counts and column bounds, and files whose first rows differ only by added columns.
//
// These also need `--append`:
//
//   - A second spelling of a partition, such as `hour=05` after `hour=5`, or `hour=NULL` after
//     `hour=__HIVE_DEFAULT_PARTITION__`.
//   - In a text column, a number or a time that the table has spelled otherwise, such as `month=1` or `month=2` after
//     `month=01`.
//   - A partition inside or around one that the site has, such as `day=1/hour=5` or `region=eu/day=1` after `day=1`, or one
//     that divides the same day by other columns.
//   - A file without a partition or without a date, when the site's other files have one.
//   - A partition with an empty value.
//
// Some further cases:
//
//   - Equal files within one load all count, and the load says so. Only `a.csv` beside an equal `a.csv.gz` is refused.
//   - A file that symbolic links put in two partitions is refused.
//   - An empty file is never refused, and can be loaded again once it has rows.
//   - Daily snapshots need `--append` on their second day, which marks the table as one of snapshots at every site. A
//     script that always passes `--replace` works too.
//   - `--skip-loaded` is not remembered, so keep it in the script for a moved folder. It passes over one file for each loaded
//     one. So a copy beside its original is refused, and so is a new day's small file that equals an earlier day's. Add
//     `--append` if such files recur on new days.
//   - Even `--append` refuses a text file that begins with all the bytes of one in its partition, if that had over 30 rows or
//     seems to have been rotated since the last load. So load a log only once it has been rotated, or use `--replace`.
//   - `--append` does not add a rotated file whose old path is in the same load, and refuses any other that has only been
//     renamed, until you add `--skip-loaded`. Give each night's files new names if you can.
//
// # What braid cannot see
//
// Braid compares a file's bytes with every file in the table. It compares rows only by a sample of eight, taken from all of a
// text file or from the first 2,048 rows of a Parquet file. So always use `--replace` for corrections.
//
//   - A renamed file counts as new if most of its sampled rows have changed, or if its columns are in another order.
//   - Only the loaded files that a command finds in a moved folder show where it was. If it finds none, a partition that was
//     written again there with other rows counts as new.
//   - A new file with the same path and bytes as a loaded one is taken for that one.
//   - Other partitions and sites are searched by two of the sampled rows. If over 100 loads have those rows, only the newest
//     100 are compared.
//
// Comparing needs the earlier loads' lists of files, which a node reads for its first load after a restart. If no site has a
// list, the load is refused. `--append` does without the lists of other partitions and sites. In a table without partitions,
// loading slows as the table grows.
//
// # After a drain
//
// Rows that a drained site has handed to its heir still belong to the first site, as `braid loads` shows.
//
//   - The heir's `--replace` and `braid drop --site HEIR` leave them alone. To correct them, drop them by the first site's name
//     or by `--load`, and load the files again.
//   - If only some of a site's rows have moved, `braid drop --site` is refused. Name the loads instead.
//   - The heir recognises the inherited files, so it skips repeats, heals losses and refuses changed versions. A name, path or
//     folder that it also uses for files of its own is no sign, so then it compares only bytes and rows.
//   - After `braid drain --undo`, the first site recognises them too, and its `--replace` removes them from the heir.
//   - Jobs wait for the heir from the first date that it loads for itself. Seal later dates for which it has nothing.
//   - Correcting inherited rows does not start that wait, unless the heir is one of the table's declared `--sites`.
//
// # What stands for an old file
//
// Within each partition, a new file stands for one old file that has its bytes, most of its rows, its path or its name, in that
// order. It stands for more only if it has their rows as well. So one `today.csv` does not replace three nights that were
// loaded from that path. A file without rows stands for nothing.
//
// If a folder's files all have new names, the folder stands for one of those that the partition was loaded from, whatever the
// number of files. That holds in two cases:
//
//   - No new file resembles an old one. Braid takes that for a new export of the whole folder, and says how many files it did
//     not recognise.
//   - The files are `part-…` files or a partition's Parquet files, as from a Spark rerun, and are in the old folder or no fewer
//     than the old ones.
//
// It does not hold for a spool whose files needed `--append`. Nor does it hold for fewer files with rows than before, if more
// files are now empty, or if the old ones came in several loads and each new one resembles one of them. A partition that came
// from two folders needs two, even if both were loaded through one link, such as `latest`.
//
// # Reverting a replacement
//
// For a day, `braid revert scans LOAD` at the same site brings the old rows back. They take disk space until then, and reverted
// rows do for another day. Dropping the partition or draining the site ends that day early. So does dropping a load that was
// replaced, for its own rows: a revert then brings back only the others. If the replacement had added files to a partition that
// a failed load owed, its revert unseals that partition, and jobs are warned until it is loaded or sealed again.
//
// A revert also takes back the columns and the wider types that its load brought, unless a later load is in the table. That
// one's rows have those types, so the revert of a wider type is refused. Drop the later load first and load it again
// afterwards, or add `--keep-types`.
//
// A revert is refused if a later load has rows in those partitions, or has loaded one of the old files elsewhere.
//
// # Duplicate attached files
//
// Equal files in the first listing all count, and `braid attach` says so. After that, a new file is refused as a copy in these
// cases:
//
//   - Its partition already has its bytes, or has about half of its rows at that site. A file that has changed since the last
//     listing counts as it is now.
//   - It arrives together with an equal file of many rows, or beside its own `.gz` copy.
//   - It has nearly all of the 30 or more rows of a file in one other partition. An attachment from before format 15 refuses
//     only equal bytes there, and only once three partitions or two days have rows.
//
// `braid load` likewise refuses a copy of an attached file.
//
// # Failed loads
//
// Only the following clear a failed load's record without `forgo` (journal/debts.md):
//
// What is missing → What clears it:
//
//   - A file, unchanged → Any loader at the site loads it into that partition, with the same real path and bytes. A file that
//     was never read is matched by path, size, ctime and inode
//   - A file that you have fixed in place → The same loader loads that path again. Neither command may have `--append`
//   - A folder that was not searched → The same loader searches it, and finds files of that partition
//   - A missing path, a `_temporary` folder, a pipe or a dangling link → The same loader searches that path or a folder above
//     it, and finds files of that partition
//   - Any of these → The site attaches a folder that contains it
//
// A job reads every load that had succeeded before its submission. It waits for those that are in progress when it first asks
// their site, if it may read their partitions. A later load holds it only if it fails before the job shows as `running`.
//
// A load that failed, was killed or was refused holds every job that may read the partitions of its new files, until you load
// or forgo them. That does not apply if it found no new files, if its partition is sealed, or if `--sites` leaves its site out.
//
//   - A refused command clears nothing. After a failed `--replace`, a load without that flag clears only the files that it
//     adds.
//   - A record lists up to 4,096 files. Beyond that, one command must find all of the partition's files again.
//   - A paused or cut-off node may record a killed load only after its repeat. Jobs then wait for that loader's next run.
//   - A site keeps records for 1,024 loaders of each table. Further ones have no name, so only identical files clear them.
//
// # Sites that are cut off
//
// A site goes on loading while it is cut off, so each job asks the table's sites for their newest loads, and for those that
// have failed. It waits while a site is unreachable, or most members of that site's log are down. Meanwhile the other sites
// work ahead, and keep that work when the site returns with new rows. But the job's input is final only once it shows as
// `running`. Until then it begins again if a site has replaced rows, changed the columns or begun a date that others lack, or
// if a load has failed: after a wait it asks each site once more. If it had not waited for that site, it restarts with a
// warning.
//
// A job does not wait for a silent site that has never had the table, so declare `--sites` before a new site's first night. A
// loader that reaches no node leaves no record, and no rule can do better. A stated watermark or a seal closes that gap
// (journal/owed-loads.md).
package tabledb
