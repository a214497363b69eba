# E16: A job's time zone shifts the hours that it waits for

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: "Partitions' dates are not shifted by it". A table has folders such as `ts=2027-01-04 05:00:00` for a TIMESTAMPTZ column. The rows are read as UTC, but the wait reads the folders' names in the job's zone. With a filter of two instants, the job in UTC waits for a late site's last hour. The
same job with `--time-zone America/New_York` waits for hours that are five too early, and finishes with 11 of 12 rows and no warning. It needs that column type, by `--type` or from the files, and a zone from the flag or from a Postgres client.

Cause: `PartitionAsSplit` (internal/plan/partitions.go:80) passes the folder's text on without an offset, and internal/plan/prune.go casts it in the job's zone. The loader guards against just this (internal/kernel/partition.go:80). Fix: read a partition's value as UTC wherever its name stands in for statistics.

Evidence: reproduced 3 of 3 times with E16_zone_shifts_awaited_hours.py.

## The fix

`plan/reach` reads a folder's value for a TIMESTAMPTZ column as UTC, as the loader does. So does `PartitionAsSplit`, by which a repeated request is checked against dropped partitions. See [Waiting by default](../waiting-by-default.md).

## What it cost

Nothing.

## The test

`TestATimeZoneDoesNotShiftPartitions` and `TestAPartitionsInstantIsInUTCWhateverTheJobsZone`, seen to fail without the fix.

## Attempts to break it

See [Waiting by default](../waiting-by-default.md#attempts-to-break-it), for the rule that these fixes share, and the random worlds of [J1](J1.md).

Another independent reader tried Kathmandu, Kiritimati and Los Angeles, on folders with no offset, with `Z` and with `+02`, on dates in a TIMESTAMPTZ column and on Iceberg's days, with `await` and the planner in one process. Each job waited for the right partitions.
