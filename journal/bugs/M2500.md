# M2500: A job is not warned that it lacks a site's files which retention skipped, if another site's rows of that day have expired

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core found it by reading the code, and then played it on real nodes.

## How it showed

It takes plain use, and showed in both of two runs. A table keeps five days, and site a's rows of an older day have expired. Site b then loads its folder, as a late or new site does, and its file of that day is skipped.
`SELECT count(*) FROM scans WHERE k > 1000` matches only b's rows, as a filter on a depot would. It gives 2 for 3, with exit code 0 and no warning. If a never had that day, the same query warns.

## The promise

Promise 17e. docs/retention.md says: "Braid knows no column bounds for skipped files, so only a filter on the partition's date excludes them."

## The cause

`Table.passingOver` (internal/ledger/retention.go) adds a day to `PassedOver` only if it is neither in `Gone` nor about to expire. But the bounds of such a day cover only the rows that were loaded. They say nothing of another site's files,
or of a file that came later at the same site.

## The fix

The table keeps, for each site, a checksum of how many files expired on which days (`ledger/retention_counts.go`). Skipped files have known bounds only if they have that checksum, as when a site loads one growing folder. Otherwise all their days count as never read.

A count for each site and day would be exact, but would add some 20 KB to a record that every load writes. Taking every skipped file for unread needs no record, but warns on every ordinary night.

The checksum gave false warnings, and [M3040](M3040.md) replaced it by counts of the newest days.

## What it cost

A site that prunes its folder later than the table does, or has several loaders, now gets the warning for filters that do not name the date. So does a table whose rows expired under an earlier release.

## The test

`check/bugs/M2500_skipped_files_of_an_expired_day_give_no_warning.py`, which shows the bug without the fix. So does `TestSkippedFilesHaveKnownBoundsOnlyIfTheyAreThoseThatExpired` in `internal/ledger`.
