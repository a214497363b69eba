# M3264: An heir takes the retired site's expired files for unread, so jobs warn of expired rows that their filters exclude

Kind: false warning
Status: open

## Who found it

The tester of the operator's tools, on real processes at dfaaaf3e, from a lead of an earlier tester.

## How it showed

Site d loads a growing folder night by night, and its oldest days expire. A job whose filter on a number or a timestamp excludes those rows has no warning, also after d repeats its load. That is the control.
Then d is drained to c and removed, and c runs the same load, which has nothing to load. From then on that job warns that "some rows ... have expired and were not read". It showed in every run.
If retention is then ended and every file is loaded again, jobs still warn that "not all the expired rows ... are known to be back", and name another site.

## The promise

A job whose filters exclude the expired rows "runs as usual" (docs/retention.md). An heir "recognises the inherited files, so it skips repeats" (docs/reloading.md).

## The cause

`Retention.counting` (ledger/retention_counts.go) counts expired files under `load.Origin()`, which is d. `neverRead` looks only at the counts of the site that loads, which is c.
So `passingOver` (ledger/retention.go) records those days as passed over, with unknown bounds, for good. By reading, each inherited day that expires later meets the same.

## The proposed fix

In `neverRead`, also accept a day whose number of files is that of a site which this one is heir to, or the sum of both. Count `expiring` loads that are `inheritedBy` the site too.

No fix has been tried. Sites often have equally many files a day, so that rule would take an heir's own unread files for inherited ones, and a needed warning would be lost.
`check/bugs/M3264_heir_takes_expired_inherited_files_for_unread.py` shows it.
