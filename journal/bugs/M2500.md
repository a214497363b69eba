# M2500: A job is not warned that it lacks a site's files which retention skipped, if another site's rows of that day have expired

Kind: wrong answer
Status: open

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

## The proposed fix

Count a skipped file as known only if its own site's rows of that day have expired, and with no fewer files or bytes than are now offered. Otherwise add the day to `PassedOver`.

## Why it is open

The ledger does not record which days expired at which site, and there was no time to add that. No fix has been tried.
