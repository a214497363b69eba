# M2241: After an upgrade from 99beb76, a job reads a half-written attached partition whose `_SUCCESS` has gone

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools, who played the same commands with and without an upgrade between them.

## How it showed

Under 99beb76, an attached partition has a file and `_SUCCESS`, and a job reads it. The cluster is upgraded. Before any job lists the table again, a writer deletes the marker and adds the first of its new files.
The next job finishes with the half-written partition, with exit code 0 and no warning. Either release alone makes that job wait, and so does an upgrade from 571efa79.
One listing by the new release while the marker is there closes the gap. It showed in every try, for CSV and for Parquet.

A related case only waits. If the writer has finished a whole rewrite in that time, with a new marker, jobs wait until `braid attach` is repeated.

## The promise

Promise 27 says that a job waits for a missing `_SUCCESS`, and promise 40e that whatever 99beb76 has stored opens whole. The result breaks promise 4. The changelog's step for attached tables covers only partitions that already hold jobs.

## The cause

This is by reading. Today's release knows that a file had a marker only by its `Fingerprint.MarkedIn`, which 99beb76 did not store. `lister.newAudit` in run/attach/losses.go reads the missing value as "had no marker".
99beb76 stored the number of markers above each file, as `Fingerprint.Markers` under the key 10. ledger/source.go has retired that key without converting it.

## The fix

The key 10 is read again. A job's listing waits while a partition that has files has fewer markers above it than were counted (`run/attach/upgrade.go`). The first listing that is recorded replaces the counts by folders.
The related case, which only waits, is as it was.

## What it cost

The count does not say which folder had the marker, so that one wait holds every job on the table. The marker's return ends it, and so does `braid attach`.

## The test

`TestAListingWaitsForAMarkerThatWasOnlyCounted` in `internal/run/attach` has a record of the old shape. The tester's script needs the old release, so it is not in `check/bugs`.
